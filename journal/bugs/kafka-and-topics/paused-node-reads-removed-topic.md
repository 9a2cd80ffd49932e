# A paused node wrote records of a removed topic

**Found by** an independent tester (a model). **Fixed.**

After `topic: none` had succeeded, a node that resumed wrote records that were produced later.

**Cause.** Its reader raced with its catalog.

**Fix.** After each poll with records, the reader confirms its catalog, and stops unless that still has the topic. So each written record was in Kafka before the `apply` succeeded. This replaces the second decoding of invalid records.

**Cost.** One call to the node's event loop for each poll, and a round trip while the node has no lease. No format changes.

**Test.** `TopicSimulationTest.writesNoRecordFromAfterTheRemovalOfItsTopic`.
