# With index nodes, a replay reported more events than exist

**Found by** an independent tester (a model).

**Symptom.** 3,000 events gave a `replayed_event_count` of 4,290. Feature values were right.

**Cause.** `ViewLoad` started from the feeder's whole count, although the offered base can be older, and then added the catch-up.

**Fix.** It starts from the base's own count.

**Test.** `IndexNodesTest.replayCountsTheRecordsAfterTheOfferedBaseOnce` got 20 for 10 events. With 100 or 2,000 events in that fixture, the test
passed without the fix: the feeder must offer a base that is behind its log.
