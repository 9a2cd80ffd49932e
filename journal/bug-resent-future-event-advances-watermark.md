# A resent future-dated event advanced its source's watermark

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** `FutureEventFilter` took one event and its resend a second later for a second of future-dated events, and so for a fast clock.

**Fix.** The event time that starts such a run never advances the watermark. This has no cost. A resent batch that has only future-dated events, with different times, still counts as a fast clock.

**Test.** `SourceTrackerTest.resentFutureDatedEventAdvancesNothing`.
