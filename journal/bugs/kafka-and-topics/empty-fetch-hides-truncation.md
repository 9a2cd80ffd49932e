# An empty fetch hid a truncation

**Found by** an independent tester (a model). **Fixed** before the release.

The brokers gave no fetch sessions. Kafka truncated 20 records while the nodes were stopped, and new records took their offsets. The nodes skipped those, and answered `FRESH` with 100 of 120 events.

**Cause.** `BoundedConsumer` returns the next offset of a partition without records, which has no leader epoch. The reader stored that in place of its position's epoch, so its successor validated nothing.

**Fix.** An entry that does not advance the offset leaves the position as it is.

**Test.** `TopicSimulationTest.emptyFetchKeepsTheLeaderEpochOfAPosition`. The simulated Kafka now sends such entries in every test.
