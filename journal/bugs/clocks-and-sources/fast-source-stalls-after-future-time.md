# A time from the future stalled a source with a fast clock

**Found by** an independent tester (a model). A Kafka source whose clock was 300 ms fast sent one heartbeat dated 4 minutes ahead.
42 of 42 later reads were refused.

**Cause.** [The earlier fix](../kafka-and-topics/kafka-future-time-stalls-source.md) discarded the watermark only for a batch at most 100 ms ahead.
`SourceGossip` counts reports up to 1 s ahead, but received none.

**Fix.** `ProducerSource` also applies the limit of `SourceGossip`. A lower report claims nothing that the higher one did not.

**Test.** `ProduceHandlerTest#reportsTimesOfAFastClockAfterAHeartbeatFromTheFuture`.

## Any lead

That left a Java source over 100 ms fast, and any source over 1 s fast. The limits on the lead are now gone.

| part | rule |
| --- | --- |
| `SourceWatermarks` | A claim from the future that arrives after a higher one, and is over 1 s below it, goes to a further series. Each series only rises, so gossip converges and a repeat never looks like progress. |
| `SourceTracker` | `advanceTo` with such a time lowers the watermark. So does [a second in which most events have one](late-events-stall-fast-source.md). |
| `ProducerSource` | It [reports in cluster time](../kafka-and-topics/kafka-clock-lead-hides-lag.md), so it has no watermark from the future. |

Letting the later claim replace the higher one would need no series, but that order has cycles, in which gossip would never end.

**Cost.** A source has up to 8 series, each repeated four times a second. Seven wrong times, each over 1 s below the last, fill them.

**Tests.** `SourceReportsTest.reportFromTheFutureSupersedesNoLaterOne` and `SourceTrackerTest.watermarkReturnsFromTheFutureWithAFastClock`.
