# A second restore lost a field that the first restored cluster had added

**Found by** an independent tester (a model). A restored cluster got a field, and was lost. After a second restore of the same backup, its topic was read without the field, and a `FRESH` sum was 0 instead of 1000.

**Cause.** A restore read later changes only from the history that had made the backup.

**Fix.** `LaterCatalogs` also lists that cluster's histories after a `recover`, and the clusters that descend from it and started after its end. Each stream's newest form counts.

**Not covered.** A replacement that release 0.3.0 restored has no record of its source. One that started before the original's last run counts as a rehearsal.

**Cost.** A restore reads all restore records once more.

**Test.** `StoreLineageTest#secondRestoreAdoptsTheChangesOfAReplacementButNotOfARehearsal`.
