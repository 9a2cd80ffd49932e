# Expired offsets let `topic: none` discard a restore's loss

**Found by** an independent tester (a model). After a backup, a stream read 50 records and got `topic: none`, and Kafka deleted them. The restored cluster accepted the repeated `apply`, and answered `FRESH` with 0 of 50.

**Cause.** The refusal of that `apply` searched the text of the topic's loss, which the report of the expired offsets had replaced.

**Fix.** The [record of later changes](restored-later-topic-is-not-held.md) is apart from the topic's state, and outlives the topic. The `apply` succeeds, and the views stay stale until `accept-loss`.

**Cost.** None.

**Test.** `RestoredTopicTest#topicChangeMakesViewsStaleUntilTheLossIsAccepted`.
