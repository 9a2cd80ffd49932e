# A restored majority moves a session backward

**Found by** an independent tester (a model), on three processes.

**Symptom.** After a cold backup and a restart, node 3 dies. Events 4 to 6 are acknowledged and read. Nodes 1 and 2 get the backup, nobody runs
`restore`, and all three start. The session reads `FRESH` without those events, and gets no `CLUSTER_RESTORED`. Two replicas lost data, so the
loss is outside the fault model, but the manual promised the refusal.

**Cause.** The [history id](history-id.md) detects a loss only in the log that wins the election. Node 3 has the longest logs, so they win.
Its metadata has the session's id, and its partition log has the recorded `LogStart`. `HistoryRecorder` therefore sees an ordinary full stop.
The evidence is on nodes 1 and 2: a committed start is on a majority of the voters, and both lack it. Nothing compares their logs with it, and
catching up erases the evidence. If node 3 stops with the others, its log is complete and nothing is lost.

**A second symptom.** One node stopped 3 s before the backup, so the backup has pairs. A restored pair needs no report from the third replica, and
reused its terms. That replica halted with exit code 70. With equal terms at equal indexes, it could have kept other entries unnoticed.

**Fix.** Record each start. Between the restart rule's two sets of reports, a replica syncs a new random id, and its second request makes the peers
store it. A cold copy lacks that id. Reports carry all stored ids, so `RollbackCheck` knows exactly which replicas are rolled back. One catches up, and
then adopts its ids. Two take no part, which keeps the evidence through any restart. A replica whose two peers restarted without asking it repeats the rule.

| option | why not |
| --- | --- |
| A session carries the log's identity at each offset | Only this covers copies of running disks. But a token has room for few partitions, and would protect no omitted one. Index copies and the third replica would still diverge. |
| Count the voters that lack the committed `LogStart` | One old disk beside a lagging voter looks the same, and that is inside the fault model. The metadata group has no such entry. |
| Continue, and refuse sessions without an operator | The fact must then survive crashes until the metadata has it. Waiting needs no such state, and lets the operator put a later disk back. |
| A counter instead of random ids | A restored pair reaches the same count again. |

**Costs.** A start waits for one more sync. Two emptied or restored replicas need `recover` even if the third log is complete, since no disk shows that.

**Wrong guess.** At first, every peer synced an id before it reported. One full disk would then have blocked every start after a full stop.

**Limits.** A copy of a running node has its current id. A restored pair that restarts 16 times before the third replica returns has evicted the evidence.

**Tests.** `MajorityRestoreTest`, `PairRestoreTest`; `scripts/mutate rollback`.
