# A restored topic lost the values of later fields

**Found by** an independent tester (a model).

**Symptom.** A field was added after a backup. The restored cluster read the topic before the operator could repeat the `apply`, so those values were null for good.

**Cause.** The readers started with the backup's catalog, and the first stored copy of an event is final.

**Fix.** `restore` compares each topic's stream with the source's newest stored catalog. If that has more fields, the catalog gets a [record of later changes](restored-later-topic-is-not-held.md). Its readers wait until the stream has those fields, or until `accept-loss`, and `status` says so.

Adding the later fields to the restored catalog would need no step, but a field cannot be removed, and a wrong one may be the reason for the restore.

**Cost.** Such a stream's views are stale until then, also in a rehearsal. A later change of `format` has no hold, but a record waits while its schema has another type. Without the source's `latest-...`, the later fields are unknown.

**Tests.** `RestoredTopicTest#topicWaitsForALaterSetting`, `TopicSimulationTest#restoredTopicIsNotReadUntilItsStreamHasTheAddedField`.
