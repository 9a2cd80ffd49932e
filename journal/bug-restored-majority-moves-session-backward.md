# A restored majority moves a session backward

**Open. Found by** an independent tester (a model), on three processes.

**Symptom.** After a cold backup and a restart, node 3 dies. Events 4 to 6 are acknowledged and read. Nodes 1 and 2 get the backup, nobody runs
`restore`, and all three start. The session reads `FRESH` without those events, and gets no `CLUSTER_RESTORED`. Two replicas lost data, so the
loss is outside the fault model, but the manual promised the refusal.

**Cause.** The [history id](history-id.md) detects a loss only in the log that wins the election. Node 3 has the longest logs, so they win.
Its metadata has the session's id, and its partition log has the recorded `LogStart`. `HistoryRecorder` therefore sees an ordinary full stop.
The evidence is on nodes 1 and 2: a committed start is on a majority of the voters, and both lack it. Nothing compares their logs with it, and
catching up erases the evidence. If node 3 stops with the others, its log is complete and nothing is lost.

**Workaround.** Run `restore` on every copy. The marked nodes then refuse node 3.

**Proposed fix**, not built:

1. Add a replica's last start, and whether it knows that start to be committed, to the reports that `RestartRule` collects from all voters.
2. If the voters that have a committed start are no majority, the group may have lost entries. Each replica that sees this stores the fact
   before it votes or accepts entries, since a crash after catching up would otherwise hide the loss again. It includes the fact in its reports,
   for a third replica that was only disconnected and never restarted.
3. The partition serves nothing until the metadata has recorded the loss, through `LocalHistory.reportLoss`. That refuses every session once,
   and reloads the index copies.

One emptied voter beside one that has yet to receive the start looks the same, although nothing is lost. That is inside the fault model, where no
session may be reset. So an empty log must not count as lacking the start. One old disk beside such a lagging voter remains ambiguous.

| smaller option, none tried | why not |
| --- | --- |
| Any replica that starts without the recorded start reports a loss | One old disk, or a node that was down, would reset all sessions and fail a running `backfill`. The restored nodes' own metadata also has the earlier start. |
| The leader counts the followers that lack the start, in memory | A restart or a change of leader after they catch up loses the count. |

The fix changes Raft's restart reports and stored state, so it needs random simulation with old disks, and a mutation for each step.

**Test.** `MajorityRestoreTest.sessionIsRefusedOnceIfTheUnrestoredNodeLacksItsEvents` is `@ExpectedToFail`: it reads 13 of 16 events as `FRESH`.
The class's other tests cover the workaround and the complete log.
