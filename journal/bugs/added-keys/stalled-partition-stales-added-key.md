# One stalled partition made all values of an added key stale

**Found by** a review. **Fixed.**

**Cause.** An event that was encoded without the added key holds only its other keys' partitions. A report did not say whether it had such an event, so the key's views always took the source's oldest partition.

That rule was also unsafe, since it took the oldest partition after merging the reports. Once such an event held only the added key's partition, the earlier reports had already passed it there, and the view was fresh without it.

**Fix.** A report has the number of keys with which all its unacknowledged events were first encoded, if that is one number (`SourceProgress.keyCount`).
A claim merges a second watermark for added keys, to which a report with a lower or unknown count contributes only its oldest partition.

An HTTP producer builds its report from `pending_partitions`, and a gateway with an outdated catalog omits the added key's partition there. So an `UNKNOWN` result has `key_count`, and the report repeats it.
The gateway passes it on only if it equals its own count. Two reports with a lower one could hold different partitions for one event, and their merge would pass it.

**Rejected:** inferring the count from barriers that follow the rekey's end, which needs no change of producers. A producer may also list a partition for events that it has not sent, as the `sources` drill does.
It knows nothing of the added key, so that key's views would be fresh without those events. A report without `key_count` therefore keeps the former rule.

**Cost.** An optional field in reports, which the HTTP API of 0.3.0 refuses. While a partition lags, a claim between peers has twice its instants. Nodes of 0.3.0 skip both, and keep the former rule.

**Tests.** `AddedKeySourceTest`, `TopicWriterTest`, `DeclaredSourcesIntegrationTest` and `RekeyIntegrationTest.partitionThatAnHttpSourceHoldsLeavesOtherValuesOfAnAddedKeyFresh`.
