# A backup from before a node's revocation restored into a waiting cluster

**Found by** an independent tester (a model), on c74e9a4 too.

**Symptom.** Node 3 is drained and revoked after the backup. After the restore, nodes 1 and 2 wait for its reports, and refuse its connections.

**Cause.** A restarted replica needs every voter's report, as [beside any failed peer](../../restart-beside-dead-node.md).

**Fix.** `restore` stores the revocations of the tokens file in the copy, which makes them permanent, and records them under `revoked-at-restore`.
A voter does not wait for one such peer, if the other voters are a quorum with it.

**Safety.** A replica needs a peer's report for what the two may have committed alone, and its own disk may have lost.

1. Before the backup: the cold copy has all of that. A node whose WAL is damaged waits, and so does one whose start ids show that it is older than its peer's copy.
2. Since the restore: every later state of that disk refuses the peer, so the two have formed no quorum.
3. The disk may be restored again with the same time and a newer tokens file, after it has run with the peer. A running third voter has its start id, so it waits.
   A third voter that has restarted needs its own record, which says that the peer never got its report, and so never took part.

Checked by a review (a model): the argument holds for cold copies of one backup, under these conditions.

- The nodes keep their `security` setting. Without it they refuse no peer, and a later start with it would trust the record.
- In step 3, the third voter is still a voter, and was not restored again too. The rule asks only the voters that the copy and their reports name.
- No node of the backup was still being repaired from a snapshot of its running disk. Start ids do not show that, so the events that only the revoked node had would be lost with no wait.

| option | why not |
| --- | --- |
| Admit the revoked node | A leaked key would be let back in. |
| Trust any marked disk | That trusts a copy of it that returns after the restored cluster has acknowledged writes. |
| Use the tokens file at each start | The node may have been revoked after such writes. |

**Cost.** `restore` reads the tokens file. No message changes.

**Limit.** A node that is revoked only after `restore`, or two revoked voters of one group, still need `recover`.

**Nodes that stopped in turn.** An independent tester (a model) found that the copies still waited if the nodes had stopped over a second apart, unless the revoked one stopped first. The voters are then a pair with it, and one of a pair is no quorum.

Such a voter now waits for the removed voter and the learner instead, and then runs the `PairOverride` of `recover` by itself. A non-voter waits for all other members. The three steps above still hold:

- A pair commits on both voters, so the cold copy has all of its entries. If the revoked node had promoted a third voter, that node is among those that must report and vote.
- A pair [may not take over](../../two-failures.md) because one voter may restart with only the other's report. That cannot happen between nodes that have refused each other since the restore.
- Step 3 needs the removed voter to have run with the restored pair. If it has never started, a second restore of the pair's voter with the same time is a second restore of every remaining node, which needs a new time.

**On three processes**, the two restored nodes were ready within 7 s, and took writes.

**Tests.** `RevokedNodeRestoreTest`, `MergedBackupTest#restoreRecordsTheNodesThatAreRevokedByThen`; `scripts/mutate revoked-restore`.

A review (a model) found that the pair's argument holds under the three conditions above, and if the removed voter has stored a start id of the pair's voter before that one is restored again with the same time; having started is not enough. No mutation covers the wait for the removed voter.
