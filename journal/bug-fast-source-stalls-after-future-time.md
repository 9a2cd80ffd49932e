# A time from the future stalled a source with a fast clock (partly open)

**Found by** an independent tester (a model). A Kafka source whose clock was 300 ms fast sent one heartbeat dated 4 minutes ahead.
42 of 42 later reads were refused.

**Cause.** [The earlier fix](bug-kafka-future-time-stalls-source.md) discarded the watermark only for a batch at most 100 ms ahead.
`SourceGossip` counts reports up to 1 s ahead, but received none.

**Fix.** `ProducerSource` also applies the limit of `SourceGossip`. A lower report claims nothing that the higher one did not.

**Test.** `ProduceHandlerTest#reportsTimesOfAFastClockAfterAHeartbeatFromTheFuture`.

**Open.** In both cases the watermark stands still until the wrong time has come. Only unit tests show them.

| trigger | expected failure | next step |
| --- | --- | --- |
| A Java source over 100 ms fast calls `advanceTo` with a future time. | `SourceTrackerTest#watermarkReturnsFromTheFutureWithAFastClock` | Share the rule with `SourceTracker.observeTime`. Its reset also clears the watermark that marks events as late, so check a clock that is about 1 s fast first. |
| A source over 1 s fast reports a time further ahead. | `ProduceHandlerTest#reportsTimesOverOneSecondAheadAfterAHeartbeatFromTheFuture` | Replace the fixed limits in the reporters and `SourceGossip` with a rule that tells an advancing clock from a repeated report. |
