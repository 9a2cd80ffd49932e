# A restored topic made records invalid under the backup's `on_unknown_field`

**Found by** an independent tester (a model). After a backup, a stream went from `reject` to `ignore`, and its producers added a property. The restored cluster stored those 90 records as invalid before the `apply` could be repeated, and counted a `FRESH` 10 of 100.

**Cause.** The [hold](restored-topic-drops-later-field.md) did not compare that setting.

**Fix.** The topic waits while its stream rejects unknown fields that a later catalog ignored.

**Cost.** That stream's views are stale until the `apply` or `accept-loss`.

**Test.** `RestoredTopicTest#topicWaitsForALaterSetting`.
