# A rehearsal's corrupt metadata blocked the original's restore

**Found by** an independent tester (a model).

**Symptom.** `restore`, `backup list` and `backup delete` all failed on one truncated object of another cluster. A corrupt `positions/` object failed `latest`, and corrupt pins silently stopped all collections.

**Cause.** Each command decoded every cluster's metadata, and ended at the first failure.

**Fix.** Such a cluster lists as `DAMAGED`, and `--force` deletes it. The bare id `latest` fails while one exists, since it may be the newest. A restore uses earlier positions in place of corrupt ones. `status` names an object that fails a collection.

**Cost.** None.

**Tests.** `StoreLineageTest#corruptMetadataOfARehearsalLeavesTheOriginalUsable`, `OnlineBackupTest#latestSkipsCorruptPositions`, `BackupRepairTest#corruptTailPinsAreNamedUntilTheirBackupIsDeleted`.
