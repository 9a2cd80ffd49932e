# A restored majority moves a session backward

**Found by** an independent tester (a model), on three processes.

**Symptom.** After a cold backup and a restart, node 3 dies. Events 4 to 6 are acknowledged and read. Nodes 1 and 2 get the backup, nobody runs
`restore`, and all three start. The session reads `FRESH` without those events, and gets no `CLUSTER_RESTORED`. Two replicas lost data, so the
loss is outside the fault model, but the manual promised the refusal.

**Cause.** The [history id](../../history-id.md) detects a loss only in the log that wins the election. Node 3 has the longest logs, so they win.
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

**Eviction.** A replica kept its newest 16 ids, so a restored pair that restarted 16 times had evicted the evidence, and the third replica rejoined it.
A replica now removes ids only at a start to which two other voters have reported, since their ids have then been compared. A pair's list grows by up to 9 bytes a start.

## Two emptied replicas

No rule can resume by itself just when the third log is complete:

1. In run A, replica 3 is cut off at time T, and replicas 1 and 2 stop. A minute later they start with empty disks, and the links return.
2. Run B is the same, but during that minute 1 and 2 elect a leader and acknowledge an event, while their messages to all other nodes and to the object store are lost.
3. Every running node and the store have the same state and messages in both runs, also if replica 3 led. A rule that resumes in A therefore resumes in B.

In B, it would give `FRESH` answers without an acknowledged event, and reuse its offset. The disks may only be unmounted, and could then no longer be put back. Refusing each session once does not prevent that, and tells a new session nothing.
So both runs wait for `recover`. `EmptiedNodeTest#twoEmptiedReplicasResumeFromTheThirdLog` is expected to fail.

## Copies of running disks

Such a copy has the current id. No system that acknowledges a write on two replicas, and restarts by itself after a power loss, can detect it:

1. In run A, replica 3 is cut off at time T, and replicas 1 and 2 lose power. They start later.
2. In run B, replica 3 is cut off at T, and the disks of 1 and 2 are copied. They acknowledge and serve more events, while their messages to all other nodes are lost. They then start from the copies.
3. Every node has the same state and messages in both runs. Run A is inside the fault model, so the partition must serve and reuse its offsets. It thus does so in B, and a new session misses acknowledged events.

Only a session that saw those events has evidence, and no bounded token can keep it. Take more partitions than a token has bits, on disjoint nodes, and for each subset a session that
reads those partitions after T. Two sessions share a token, and only one of them has read some partition P. Let P's nodes follow run B. For the other session, that is run A, in which
its token must be accepted. So the first session is accepted too, and moves backward.

That argument needs a very large cluster. In a smaller one, or in a Java `Session`, a session could keep an identity of each partition's log.
That is not built: it would report the loss to those sessions, but not prevent step 3.
With an object store, [the stored manifest](../disks-and-recovery/recover-loses-merged-history.md) is a witness if it changed after T, and every session is then refused once.

**Tests.** `MajorityRestoreTest`, `PairRestoreTest`; `scripts/mutate rollback`.

A review (a model) found that the proof for two emptied replicas holds, as long as an acknowledgment needs no witness outside the partition's replicas.
