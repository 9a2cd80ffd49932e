# A topic's position had no leader epoch after a reset

**Found by** an independent tester (a model), by reading. After Kafka truncated a partition, the stored position had no leader epoch until it advanced.
A second truncation below it while no reader ran, followed by new records, would have gone unnoticed.

**Cause.** The next reader gives the position the current leader's epoch and sends it, but `TopicState.mergePositions` kept the stored one of two positions with an equal offset.

**Fix.** An equal position supplies the epoch that the stored one lacks. No format changes.

**Test.** `TopicStoreSimulationTest#storesTheLeaderEpochOfAResetPositionThatHasNotAdvanced`.
