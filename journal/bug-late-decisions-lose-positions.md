# Decisions lost their positions beside late events

**Found by** an independent tester (a model), in the fix of [a position after a higher offset](bug-position-below-concurrent-result.md).

**Symptom.** 20 concurrent Java decisions shared a card and a merchant, and every second event was 10 minutes old. With no fault, 154 of 199 such rounds lost a position.

**Cause.** A client has up to 32 batches of decisions in flight for a partition. A late event waits for a history lookup, and later batches overtook it, by a different number in each partition. So two keys' logs had opposite orders, for which no order of delivery exists.

**Open.** A fix, commit d38009f7, was reverted; see below.

**Attempt.** `LateDecisionOrder` holds a key's records while a late one is in flight, and then gives them to one writer. The same load lost no position in 199 rounds.

**Its cost.** A decision waits for the write of an earlier late event of its key, for at most 100 ms or a quarter of its timeout, also in another session of the client.
In the simulator, one stalled lookup raised the median duration of a busy key's decisions from 124 to 201 ms, and failed no other write. With 10% late events and all lookups stalled, 99 of 200 writes were acknowledged, and 59 without the fix.

**Its limit.** A lookup that outlasts the wait can still give opposite orders. So can one for an event younger than 2 minutes, which the client does not predict.

**Why it was reverted.** It changes the simulator's schedules, and `SimulationTest`'s seed 29 then fails with "an erased key is not served". That is [an independent bug in erasure](bug-key-added-within-erasure-margin.md), which also occurs without the commit; the revert only hides it from that seed. Apply the commit again once that bug is fixed.

**Test.** `DecisionOrderTest.lateEventsKeepTheOrderOfTheirCallsAndTheirPositions` is expected to fail.
