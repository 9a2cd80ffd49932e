# A restore reported no loss for a later topic with `start: earliest`

**Found by** an independent tester (a model). After a backup, a stream got a topic and read 50 records. Then the topic was replaced or removed, or Kafka deleted the records. The restored cluster answered `FRESH` with 0 of 50.

**Cause.** A repeated `start: earliest` was assumed to read all that the source had read. And only a reader could report a loss, so a stream that ended without a topic reported none.

**Fix.** Any topic change in the [record of later changes](restored-later-topic-is-not-held.md) makes the views stale until `accept-loss`, with or without a reader.
A topic of the backup that no reader had claimed made the same assumption. It now starts at offset 0, so that deleted records are a loss.
The restored catalog can also be newer than the logs. `latest` therefore records a change for a topic that ended after its positions, and `backup create` fails if a topic is removed meanwhile, as it does for a new one.

**Cost.** The operator runs `accept-loss` even if the repeated topic lost nothing, since a catalog has no offsets. An unclaimed topic also reports records that Kafka had deleted before the backup.

**Tests.** `RestoredTopicTest#topicChangeMakesViewsStaleUntilTheLossIsAccepted`, `#latestReportsATopicThatEndedAfterItsPositions`, `#changeThatLosesNoRecordNeedsNoStep`, `OnlineBackupTest#restoreStartsAnUnclaimedTopicAtOffsetZero`.
