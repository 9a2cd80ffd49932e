# A `start: latest` topic skipped its records after a restore

**Found by** an independent tester (a model).

**Symptom.** A topic was added after a backup. After the restore and the repeated `apply`, answers were `FRESH` without its 200 records, and no loss was reported.

**Cause.** Only the topics in the restored catalog got an unknown start. A later one had no state, so it started at the topic's new end.

**Fix.** `restore` also marks the topics that only the source's newest stored catalog has, under the key that a repeated `apply` gives them. Their readers report a loss, unless they now start at `earliest`.

**Limit.** New streams must be applied again in their original order, since a state names a stream by its id.

**Cost.** `TopicStore` can hold a second state for a stream, which 0.3.0 ignores.

**Tests.** `OnlineBackupTest#restoreRecordsALossForATopicThatWasAddedAfterTheBackup` and `#restoreRecordsALossForATopicThatReplacedAnotherAfterTheBackup`.
