# A `start: latest` topic skipped its records after a restore

**Found by** an independent tester (a model).

**Symptom.** A topic was added after a backup. After the restore and the repeated `apply`, answers were `FRESH` without its 200 records, and no loss was reported.

**Cause.** Only the topics in the restored catalog got an unknown start. A later one had no state, so it started at the topic's new end.

**Fix.** `restore` stores a marker for each stream that a later catalog gives such a topic. The stream's next topic takes that loss, unless it starts at `earliest`.

The first fix stored the marker under the source's stream id. Another tester showed that a file which lists new streams in another order gives them other ids, and so no loss. `LaterTopics` now derives the key from the name.

**Cost.** A new topic's start takes one more command. If the operator never repeats that topic, the stream's next one with `start: latest` reports the loss.

**Tests.** `OnlineBackupTest#restoreRecordsALossForATopicThatWasAddedAfterTheBackup`, `#restoreRecordsALossForATopicThatReplacedAnotherAfterTheBackup` and `#restoreRecordsTheLossOfANewStreamByItsName`; `ReaderStartupTest`.
