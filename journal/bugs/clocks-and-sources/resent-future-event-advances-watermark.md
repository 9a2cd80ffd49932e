# A resent future-dated event advanced its source's watermark

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** `FutureEventFilter` took one event and its resend a second later for a second of future-dated events, and so for a fast clock.

**Fix.** The first fix excluded only the event time that starts such a run. Another tester (a model) read that a resent batch with two such times still
completes it, which a unit test confirmed. Now no time that the filter has refused before completes a run. `FutureTimeSet` keeps those in at most
360,000 bits, also between runs, since a correct event in the batch ends the run. Requiring a new highest time was rejected: one outlier would stall a fast source.

**Test.** `SourceTrackerTest.resentFutureDatedEventAdvancesNothing` and `resentBatchOfFutureDatedEventsAdvancesNothing`.
