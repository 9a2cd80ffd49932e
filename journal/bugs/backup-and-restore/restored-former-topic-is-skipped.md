# A restore lost the records of a topic that was replaced after the backup

**Found by** an independent tester (a model). A stream got a field after a backup, and later another topic. The restored cluster read the first topic without the field, and a `FRESH` answer had 0 of 50 values.

**Cause.** The [hold](restored-topic-drops-later-field.md) applied only if the later catalog had the same topic. The repeated `apply` also ends the first topic's reader wherever it is, with no report.

**Fix.** A restore now compares each stream with all later ones of its name. These are all the settings that `apply` can change:

| later change | effect after the restore |
| --- | --- |
| A field, a key, `on_unknown_field: ignore`, or a retention that the backup limits | The backup's topic waits for it, whatever topic followed. |
| Another topic, or `topic: none` | The views are stale until `accept-loss`, through the [record of later changes](restored-later-topic-is-not-held.md). |
| `format` | None: a record waits while its schema has another type. |
| `sources`, `on_invalid`, a shorter retention, `on_unknown_field: reject` | None: no record of a topic is lost without them. |

Holding a topic for any difference would be shorter, but would make views stale for changes that lose nothing, and has no end if the operator omits one on purpose.

**Cost.** The loss is also reported if the former topic was read to its end, since the store does not keep where the source stopped.

**Tests.** `RestoredTopicTest#topicWaitsForALaterSetting` and `#topicChangeMakesViewsStaleUntilTheLossIsAccepted`.
