# A restore expired events by the backup's shorter retention

**Found by** an independent tester (a model).

**Symptom.** The retention was extended after a backup. The restored cluster expired the backup's events before the `apply` could be repeated, and rejected the resends of later ones.

**Cause.** The restored catalog had the former retention.

**Fix.** `RestorePoint.withRetentionsOf` adopts each longer retention from the source's newest uploaded catalog, which also tells a topic of later fields.

A cold copy has no later catalog. From feature level 4, the first metadata leader after its restore suspends each stream's horizon for the length of the retention, but for at least
an hour and at most a day, so that the operator can repeat the `apply`. Waiting for an `apply` was rejected: most restores need none, and their disks would fill.

**Cost.** An optional component of the metadata. After the restore of a cold copy, expired events stay that much longer.

**Limits.** A backup whose source's uploads were deleted has no later catalog, and no suspension. Nodes that restore on both sides of an extension refuse each other, and must restore again.

**Test.** `OnlineBackupTest.restoreAdoptsARetentionThatWasExtendedAfterTheBackup`. `ColdCopyRetentionTest`.
