# `recover` ignored a vote floor that no live replica reached

**Found by** an independent tester (a model), on separate processes.

**Symptom.** After a full restart, the node with the longest log sent its reports, and died before an election. The other two never
elected a leader, showed no reason, and answered `recover` with 409.

**Cause.** Only a replica without a vote floor counted as blocked, and a dead peer's report was never replaced.

**Fix.** A replica is also blocked if it has no leader, and only peers that have missed 20 rounds of requests reach its floor. `recover`
discards their reports, and later reports keep replacing the floor. A timeout alone must not lower it: the missing entries may be committed.

**Cost.** None.

**Test.** `OperatorRecoveryTest.recoverLowersAVoteFloorThatOnlyTheLostNodeReaches`.
