# A restore expired events by the backup's shorter retention

**Found by** an independent tester (a model).

**Symptom.** The retention was extended after a backup. The restored cluster expired the backup's events before the `apply` could be repeated, and rejected the resends of later ones.

**Cause.** The restored catalog had the former retention.

**Fix.** `RestorePoint.withRetentionsOf` adopts each longer retention from the source's newest uploaded catalog, which also tells a topic of later fields.

**Limits.** A cold copy has no later catalog, nor has a backup whose source's uploads were deleted. Nodes that restore on both sides of an extension refuse each other, and must restore again.

**Test.** `OnlineBackupTest.restoreAdoptsARetentionThatWasExtendedAfterTheBackup`. `ColdCopyRetentionTest.restoreKeepsTheEventUntilTheApplyIsRepeated` is expected to fail.
