# The read of a rejected event used the current time

**Found by** an independent tester (a model).

**Symptom.** An event of three days ago with an invalid amount was read in today's group, and `request.event_time` was the current time.

**Cause.** `EventBuilder.encodeValidFields` kept the valid fields, but neither the time nor the id.

**Fix.** It keeps each of them that is readable. There is no cost.

**Test.** `DecisionIntegrationTest.rejectedEventIsReadByItsOwnTimeAndId`.
