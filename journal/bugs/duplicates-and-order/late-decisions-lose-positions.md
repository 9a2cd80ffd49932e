# Decisions lost their positions beside late events

**Found by** an independent tester (a model), in the fix of [a position after a higher offset](../clients-and-sessions/position-below-concurrent-result.md).

**Symptom.** 20 concurrent Java decisions shared a card and a merchant, and every second event was 10 minutes old. With no fault, 154 of 199 such rounds lost a position.

**Cause.** A client has up to 32 batches of decisions in flight for a partition. A late event waits for a history lookup, and later batches overtook it, by a different number in each partition. So two keys' logs had opposite orders, for which no order of delivery exists.

**Fix.** `LateDecisionOrder` holds a key's records while a late one is in flight, and then gives them to one writer. The same load lost no position in 199 rounds. HTTP decisions get the fix through the node's client.

**Cost.** A decision waits for the write of an earlier late event of its key, for at most 100 ms or a quarter of its timeout, also in another session of the client.
In the simulator, one stalled lookup raised the median duration of a busy key's decisions from 124 to 201 ms, and failed no other write. With 10% late events and all lookups stalled, 99 of 200 writes were acknowledged, and 59 without the fix.

**Limit.** A lookup that outlasts the wait can still give opposite orders. So can one for an event younger than 2 minutes, which the client does not predict.

The fix was once reverted, since its schedule led a simulator seed to [an independent bug in erasure](../erasure/key-added-within-erasure-margin.md).

**Tests.** `lateEventsKeepTheOrderOfTheirCallsAndTheirPositions` and `stalledLookupHoldsTheRecordsOfItsKeyOnlyUntilATimeout` in `DecisionOrderTest`.
