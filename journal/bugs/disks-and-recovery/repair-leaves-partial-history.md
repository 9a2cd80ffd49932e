# A restore with a repair had old events in only some partitions

**Found by** a review, and reproduced in the simulator. A segment of a backup was repaired after its events had expired, and the retention was extended later. A new view of the restored cluster counted 0 events in that partition, and 50 in another.

**Cause.** A repair counts if it lacks only events that the backup's retention had expired by then. But the restored cluster started from the backup's horizon, and extended the retention from there.

**Fix.** `RestorePoint.withRepairHorizons` first raises each horizon to those of the repairs that the backup needs. The earlier events are then expired in all partitions, as in the source, and can be backfilled. A replacement with an equal checksum raises nothing.

Listing such a backup as `DAMAGED` was rejected: it has every event that is still retained.

**Cost.** Such a restore does not revive the other partitions' expired events either. Each `restore` lists the repairs, and reads the manifests of the partitions that have one.

**Test.** `RestoredRetentionTest#restoreExpiresInAllPartitionsTheEventsThatARepairLacks`.
