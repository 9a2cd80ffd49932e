# A disk from before `recover` lost events, and the log advised deleting their only copy

**Found by** a review, and reproduced by an independent tester (a model). Nodes 1 and 2 were a pair, and node 2 stopped. After `recover`, nodes 1 and 3 acknowledged five events.
Node 1 then returned to an earlier snapshot, and resumed with node 2. They answered `FRESH` without those events. When node 3 returned, the status called it down, and the log advised emptying it.

**The loss cannot be prevented.**

| step | execution 1 | execution 2 |
| --- | --- | --- |
| 1 | Node 2 stops, and node 1 loses power. | Node 2 stops, and node 1's disk is copied. |
| 2 | | After `recover`, nodes 1 and 3 acknowledge events, and stop. |
| 3 | Nodes 1 and 2 start. | Node 2 starts, and node 1 from the copy. |

In step 3 both nodes have the same disks in both executions, and node 3 is silent. A pair [must resume](../../two-failures.md) in the first, so it does in the second.
Node 3's return shows two histories, but not which one to keep: it looks the same if node 3 has missed an intended restore.

**Fix.** No message advises deleting a directory of either side. They say that each may hold the only copy, and the runbook has the steps.
The status has the reason for which the metadata leader refuses a node that is down. A session that saw the lost events was already refused.

**Cost.** None.

**Tests.** `RunningDiskCopyTest`, whose `pairMissesNoEventAfterACopyFromBeforeRecover` is expected to fail; `PairRestoreTest`.

Checked by a review (a model): the proof holds while the pair reaches no witness. It does not exclude detection through the object store or a larger cluster's metadata when those answer.
