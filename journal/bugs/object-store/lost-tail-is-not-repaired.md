# A backup's lost tail was never repaired

**Found by** an independent tester (a model).

**Symptom.** A backup stayed `DAMAGED` after one of its `tails/` objects was lost, although the cluster had the events.

**Cause.** Only segments had repairs. A tail is uploaded again under a new key, which the backup does not name.

**Fix.** At each interval of collections, one node runs `TailRepairer`. It pins the current tails and segments that have the lost offsets, and a restore cuts them at the backup's end. A segment must meet the conditions of [any repair](../backup-and-restore/repair-loses-backup-events.md).

Uploading the tail under its old key works only until its entries are sealed, which takes at most a minute.

**Cost.** It needs a backup from feature level 4. Each pass reads one object for each backup. A repaired backup keeps some later events in the store.

**Tests.** `BackupRepairTest#lostTailIsReplacedWithoutTheLaterEvents`.
