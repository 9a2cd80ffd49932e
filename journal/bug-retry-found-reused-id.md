# A retry got the position of a later event with its id

**Found by** an independent tester (a model). The id was reused after 2 minutes, and the first event's `before_write` result included that event.

**Cause.** `PositionFinder` matched records without their time.

**Fix.** It matches `event_time` too.

**Cost.** A retry with another `event_time` gets a `latest` read.

**Test.** `DecisionPositionTest.retryDoesNotGetThePositionOfALaterEventWithItsId`.
