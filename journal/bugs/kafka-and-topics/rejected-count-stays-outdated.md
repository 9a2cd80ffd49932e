# The count of invalid records stayed outdated

**Found by** `KafkaIntegrationTest` on overloaded CPUs, and reproduced in the simulator. `rejected_records` stayed 0 for 10 s after a restart of all nodes.

**Cause.** A leader paused after each count for 20 times its duration, which included its wait for a worker. A new leader also counted before it had committed the entries of earlier terms, so that count could be 0.

**Fix.** The pause is a multiple of the time in the count's slices. A leader counts only after it has applied an entry of its term.

**Test.** `RejectedRecordsSimulationTest.waitForAWorkerDoesNotDelayTheNextCount`.
