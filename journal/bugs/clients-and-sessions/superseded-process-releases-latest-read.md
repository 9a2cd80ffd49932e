# A superseded process released a `latest` read

**Found by** the simulator, in seed 3904 at e96cc938, one of 4,000. The code is the same in 0.3.0.

**Symptom.** Node 2 had two live processes, and its peers restarted. Node 1 answered a `latest` read at offset 82, below the required 83. The answer was marked `STALE`, but `latest` promises every acknowledged write.

**Cause.** A [poll](../../latest-reads.md) needs no leader if a majority has no later entry. Node 1 counted itself and the former process of node 2, whose log ended 17 entries earlier.
A replica reports only once it has a proof, which covers a restart. [Repeating the restart rule](../consensus-and-membership/superseded-process-votes.md) kept the proof from before.

**Fix.** A replica that repeats the rule reports only after a later proof. It then has all that its node's other process can have acknowledged.

**Cost.** Until that proof, `latest` reads wait for their own proof, as after a restart.

**Test.** `LatestReadTest#replicaThatRepeatsTheRestartRuleReportsOnlyAfterALaterProof`.
