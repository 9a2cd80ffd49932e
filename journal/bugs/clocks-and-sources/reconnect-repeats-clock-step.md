# A reconnect counted an earlier step of a Kafka producer's clock again

**Found by** an independent tester (a model), as a regression of [the shared timestamp](reconnect-hides-clock-correction.md). A source's clock stepped from 90 s to 20 s ahead.
After a failover 6 s later, it lagged by 8 s, and 50 of 60 reads were `FRESH`.

**Cause.** Nodes keep a sequence's highest position, so the shared timestamp was still from before the step. The new connection saw a step back from it, and discarded the lead.

**Fix.** `SharedClockLead` shares the timestamp minus the lead, limited to cluster time, and adds the lead when it loads it. Whenever a lead is measured, that difference equals
cluster time, so it supersedes all earlier values. This has no cost. One sequence for each version of the lead was rejected: up to 2,047 for a producer would evict other producers' positions.

**Not reproduced.** By reading, if cluster time itself steps back by N seconds, a fast producer's shared value is too high for N seconds, and a reconnect in that time discards its lead.

**Test.** `ResumedSourceTest.clockStepBeforeAFailoverKeepsTheNewLead`.
