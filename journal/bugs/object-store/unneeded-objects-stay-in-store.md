# Unneeded events stayed in the store

**Found by** an independent tester (a model).

**Symptom.** After a change of leader, a dropped stream stayed in the current objects and in new backups. The split partitions of a deleted rehearsal were never collected.

**Cause.** A leader uploaded only its own rewrites, and only those that replaced a whole object. It collected only its own partitions.

**Fix.** `ExpiredObjectSearch` applies the retention rules to each object's summary, and the leader replaces the object from its local records. `backup delete` records the deleted partition count, and leaders divide the higher partitions among themselves.

**Cost.** A new leader reads the footer of each object that is not evicted. A collection has one more listing, and about eight for each higher partition.

**Tests.** `ObjectStoreTest#droppedStreamLeavesTheObjectsOfAnEarlierLeader`, `StoreLineageTest#partitionsThatOnlyADeletedClusterHadAreCollected`.
