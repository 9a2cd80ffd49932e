# `recover` elected two leaders, or none

**Found by** independent testers (models), on separate processes.

**Symptom.** A network partition separated a pair's voters, and only one side saw a drain. After `recover` on every node, both sides had
a leader, and `FRESH` answers lacked acknowledged events. With no network partition, `recover` after a drain left the partition down.

**Cause.** `PairOverride` took the third voter from the local placement. Two voters could select different nodes, which gives disjoint
quorums. One could also select an empty replacement, which waits for the lost voter's report.

**Fix.** The log remembers the voter whose removal formed the pair, and the override adds that one. It adds the learner too, since
the other voter may have promoted it. The two logs are at most one membership apart, so the voter sets are {A, B, C}, {A, B, C, D} or
{A, B, D}, and neighbours have intersecting majorities. The blocked reason names the nodes that `recover` needs.

A snapshot from an earlier release names no removed voter. Every host then counts as it. With more than four hosts, or a placement older
than the membership, `recover` refuses.

**Rejected.** The learner instead of the removed voter, if there is one: only one voter may have stored it. `RECOVERY_ON_BOTH_SIDES` then
has two leaders at seed 294. A new WAL record type would need a feature level, so the id is stored as a vote in term 0.

**Cost.** If the learner is not the removed voter, `recover` needs both.

**Tests.** `RECOVERY_ON_BOTH_SIDES`, `PairOverrideTest`, `SharedWalTest` and `OperatorRecoveryTest`.
