# A repair made a backup lose events

**Found by** an independent tester (a model).

**Symptom.** After a split or a view's drop, a leader replaced a lost object. An earlier backup was `COMPLETE` and intact, and restored 20 of 350 events, or nulls for windowless values.

**Cause.** A replacement is made from the leader's files, which follow its current metadata. `ObjectRepair` compared only retention horizons.

**Fix.** A repair also records its writer's partition count, view ids and valid history ids. It counts for a backup only with no more partitions, with each of the backup's views that keeps expired values, and from the backup's own history, since a rehearsal has other erasures. A repair of 0.3.0 is judged by its writer's newest stored metadata, which is at least as strict.

Comparing the contents is impossible: the original is gone, and the manifest has only a checksum of its bytes, which depend on merges.

**Cost.** Some backups are `DAMAGED` although the replacement has all of their events, such as after a new version has replaced a view. 0.3.0 ignores the added fields.

**Tests.** `BackupRepairTest#repairCountsOnlyIfItHasWhatTheBackupHad`, `RepairFormatTest`.
