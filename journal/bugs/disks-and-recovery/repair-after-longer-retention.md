# A backup used a repair that lacked its events, after a longer retention

**Found by** a review. No release had it.

**Symptom.** A retention was shortened and then extended after a backup, and the leader replaced a damaged segment of that backup. The restore used the replacement, although the shorter retention could have deleted its events.

**Cause.** A repair records the writer's horizons, and an extension resets them. A restore also compared them with the adopted retention, and so could refuse a repair that `backup list` accepted.

**Fix.** A repair also records the writer's expired ranges. Each one that the backup lacks counts as a horizon. A restore compares them with the backup's own catalog.

**Cost.** An optional list at the end of a repair, which only feature level 4 can fill.

**Test.** `RestoredRetentionTest#repairAfterAnExtensionCountsOnlyIfNoEventOfTheBackupHadExpired`.
