# A stalled partition's records were neither applied nor stored

**Found by** an independent tester (a model). **Fixed.**

A new field made the dropped records invalid, and 363 of 400 vanished.

**Cause.** A record that was read again went only to queues with a gap, and the queue of invalid records had none. The reverse lost a record that had become valid.

**Fix.** `TopicWriter.selectRefilledQueues` also selects the queues on the other side.

**Cost.** A refill of invalid records sends the valid ones between them again, as duplicates.

**Test.** `TopicSimulationTest.storesADroppedRecordThatHasBecomeInvalid` and `appliesADroppedRecordThatHasBecomeValid`.
