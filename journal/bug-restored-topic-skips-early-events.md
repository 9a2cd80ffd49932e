# A restored topic skips events that its source accepted under a longer retention

**Found by** an independent tester (a model). **Open.** After a backup, the retention went from 60 s to 1 h, and the topic delivered 100 events that were 30 minutes old. The source counted 100, and the restored cluster a `FRESH` 0. 0.3.0 accepts no such events at all.

**Cause.** `RetentionChange.adoptRetention` limits the start of the adopted retention by the backup's features and feature level. The operator can lift that limit, but the topic is read again at once, and skips the events as expired.

**No fix was tried.** The topic could wait, as [for a later field](bug-restored-topic-drops-later-field.md), while the adopted start is after the later catalog's.

**Test.** `OnlineBackupTest#restoredTopicSkipsNoEventThatItsSourceAccepted` is expected to fail.
