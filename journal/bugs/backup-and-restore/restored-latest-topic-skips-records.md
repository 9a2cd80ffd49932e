# A `start: latest` topic skipped its records after a restore

**Found by** an independent tester (a model).

**Symptom.** A topic was added after a backup. After the restore and the repeated `apply`, answers were `FRESH` without its 200 records, and no loss was reported.

**Cause.** Only the topics in the restored catalog got an unknown start. A later one had no state, so it started at the topic's new end.

**Fix.** The [record of later changes](restored-later-topic-is-not-held.md) keeps the stream's views stale until `accept-loss`.

The first fix stored a marker under the source's stream id. Another tester showed that a file which lists new streams in another order gives them other ids, and so no loss. The record is therefore kept by name.

**Tests.** `RestoredTopicTest#topicChangeMakesViewsStaleUntilTheLossIsAccepted` and `#newStreamGetsItsChangesByNameAlsoAfterASecondRestore`.
