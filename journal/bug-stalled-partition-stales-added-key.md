# One stalled partition made all values of an added key stale

**Found by** a review. **Fixed** for topics and Java sources, and **open** for sources that report over HTTP.

**Cause.** An event that was encoded without the added key holds only its other keys' partitions. A report did not say whether it had such an event, so the key's views always took the source's oldest partition.

That rule was also unsafe, since it took the oldest partition after merging the reports. Once such an event held only the added key's partition, the earlier reports had already passed it there, and the view was fresh without it.

**Fix.** A report has the number of keys with which all its unacknowledged events were first encoded, if that is one number (`SourceProgress.keyCount`).
A claim merges a second watermark for added keys, to which a report with a lower or unknown count contributes only its oldest partition.

**Open.** An HTTP producer builds its report from `pending_partitions`, and a gateway with an outdated catalog omits the added key's partition there. Neither the result nor the report has the key count, so a node cannot tell.
A fix needs that number in both, and every producer's change. Such a source's bounds are true, but one stalled partition makes all values of the key stale.

**Cost.** An optional field in reports. While a partition lags, a claim between peers has twice its instants. Release 0.3.0 skips both, and keeps the former rule.

**Tests.** `AddedKeySourceTest` and `TopicWriterTest`. `RekeyIntegrationTest.partitionThatAnHttpSourceHoldsLeavesOtherValuesOfAnAddedKeyFresh` is an expected failure.

A review (a model) found that the merge is sound, but that producers may not need to change: a gateway that cannot confirm its catalog could list all partitions as pending, and a report whose barriers all follow the rekey's end would then have the key. That is unbuilt.
