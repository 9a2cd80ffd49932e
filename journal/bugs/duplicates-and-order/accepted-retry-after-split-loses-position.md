# After a split, a retry that stored the first copy had no position

**Found by** an independent tester (a model), in the fix of [a position after a higher offset](../clients-and-sessions/position-below-concurrent-result.md).

**Symptom.** With tokens from before a split of 4 into 8 partitions, 8 of 20 `ACCEPTED` retries were `latest` reads.

**Cause.** After a split, a session omits the new partitions, so an earlier copy's position may be below a result that it has delivered. It therefore denied a position to each retry of a send that it did not remember, before the write's outcome was known.

**Fix.** A record that the acknowledged attempt appended follows all results from before the call, so it keeps its position. So does its next retry.

**Limit.** Such a retry still gets a `latest` read if an unanswered attempt stored the copy, as after a resend or a Python hedge. Only the copy's age attributes it to the call, and that does not prove an order.

**Test.** `DecisionPositionTest.retryAfterASplitHasAPositionOnlyIfItStoresTheFirstCopy`.
