# A tombstone discarded a KafkaJS source's next heartbeat

**Found by** an independent tester (a model), as a regression of [the rule for a heartbeat after a gap](kafkajs-heartbeat-passes-events.md). With a tombstone or an
invalid record between its heartbeats, a source was never fresh.

**Cause.** A batch with no event or heartbeat set the previous timestamp to 0, so the gap counted from 1970.

**Fix.** Such a batch leaves it unchanged. This has no cost.

**Test.** `ResumedSourceTest.batchWithOnlyATombstoneMakesNoGap`.
