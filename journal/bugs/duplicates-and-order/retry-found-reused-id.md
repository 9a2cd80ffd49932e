# A retry got the position of a later event with its id

**Found by** an independent tester (a model). The id was reused after 2 minutes, and the first event's `before_write` result included that event.

**Cause.** `PositionFinder` matched records without their time.

**Fix.** The stored copy must have the retry's `event_time`, or be followed by the alias that a resend with that time leaves.

**Failed attempt.** Matching only equal times. A recorded history showed that retries with a new time then lost their positions.

**Cost.** A retry with another time and no alias waits for a proof, since the alias follows the acknowledged offset.

**Test.** `DecisionPositionTest`: `retryDoesNotGetThePositionOfALaterEventWithItsId` and `retryWithAnotherEventTimeKeepsItsPosition`.
