# A restore had no hold for an `on_unknown_field: ignore` that was reverted

**Found by** an independent tester (a model). After a backup with `reject`, a stream got `ignore`, counted 50 records with an unknown field, and got `reject` again. The restored cluster stored the 50 as invalid, and answered `FRESH` with 0.

**Cause.** `LaterCatalogs.listCatalogs` has only each cluster's newest catalog. Unlike a field, a key or a topic's generation, the reverted setting left no trace in it.

**The same cause elsewhere,** found by reading. A restore of `latest` has the newest catalog, but logs that are seconds older. It missed a `reject` from those seconds, and a topic that was both added and removed in them.

**Fix.** The catalog records when a stream last stopped ignoring a topic's unknown fields, and when a topic last ended (`StreamTopic.ignoreEndTime` and `lastEndTime`).
A restore holds the topic if the first time has risen since the backup. For `latest`, it compares both times with the end of the logs.

No other setting needs such a time. Fields and keys cannot be removed, and a record waits under a wrong `format`. An event that only a reverted, longer `retention` accepted has expired in the source too.

**Cost.** Two components of the catalog, written from feature level 4.

**Tests.** `RestoredTopicTest#topicWaitsForARevertedSetting`, `#latestWaitsForASettingThatEndedInItsLostSeconds` and `#latestReportsATopicThatStartedAndEndedInItsLostSeconds`.
