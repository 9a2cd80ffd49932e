# A restored topic skipped events that its source accepted under a longer retention

**Found by** an independent tester (a model). After a backup, the retention went from 60 s to 1 h, and the topic delivered 100 events that were 30 minutes old. The source counted 100, and the restored cluster a `FRESH` 0. 0.3.0 accepts no such events at all.

**Cause.** `RetentionChange.adoptRetention` limits the start of the adopted retention by the backup's features and feature level. The operator can lift that limit, but the topic is read again at once, and skips the events as expired.

**Fix.** The topic waits, as [for a later field](restored-topic-drops-later-field.md), while the stream refuses a retained event time that a later catalog accepted. `RestoredTopicHold` records that time, and the reader compares it with the catalog at a barrier's cluster time.

A hold now also covers the fields and keys of every later catalog. It had used only the one with the most fields, and so missed a key that a replacement had added.

**Cost.** That stream's views are stale until the limit is lifted, or until `accept-loss`.

**Test.** `RestoredRetentionTest#restoredTopicWaitsUntilItAcceptsTheEventsThatItsSourceAccepted`, which replaces the expected failure in `OnlineBackupTest`.
