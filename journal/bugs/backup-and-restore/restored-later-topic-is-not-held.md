# A topic that was added after a backup was read without a later field

**Found by** an independent tester (a model). After a backup, a stream got a topic, and then a field. The operator repeated both changes in order, and a `FRESH` answer had 0 of 50 values.

**Cause.** A restore wrote its conclusions as text into the state of the backup's topic. A later topic has no state yet, so it had no [hold](restored-topic-drops-later-field.md). Several earlier bugs had the same cause, and each had got a special case.

**Fix.** The restore records facts in the catalog, by stream name (`PostBackupChanges`): the later fields, keys, `on_unknown_field` and retention, and whether the topic changed. Two rules follow from them.

1. No topic of the stream is read while the stream lacks one of those settings (`RestoredTopicHold`).
2. After a topic change, the stream has the source `restore.topics`, which never reports, until `accept-loss` (`LaterTopics`).

The markers, the parsing of a loss's text and the refusal of `topic: none` are gone. As part of the catalog, the facts are also in the restored cluster's own backups, which had omitted the markers.

**Cost.** A new catalog component and admin command. They are written at any feature level, since a backup of 0.3.0 needs them too. If such a restored cluster is rolled back to 0.3.0 before that `apply` or `accept-loss`, it reads without the hold, and [keeps that source](rollback-keeps-restore-source.md).
A hold that an earlier build of 0.4.0 stored as a loss keeps the views stale, but no longer stops the reader.

**Tests.** `RestoredTopicTest#topicWaitsForALaterSetting`, `#newStreamGetsItsChangesByNameAlsoAfterASecondRestore`; `ReaderStartupTest`.

**A defect of the rule for `latest`,** found by `StoreCompatibilityTest`: it took the positions of a generation that the catalog never had for those of an ended topic. It now needs a generation that the catalog has reached.
