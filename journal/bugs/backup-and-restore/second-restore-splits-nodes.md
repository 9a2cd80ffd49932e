# A second restore split its nodes if one had joined the first empty

**Found by** an independent tester (a model). The nodes refused each other, and none became ready. Release 0.3.0 gave all restores one id, and so passed.

**Cause.** A node starts a new attempt only if the store shows that it was part of the last one. Only `restore` recorded that, so a node that had joined empty took its command for a late one of the first restore.

**Fix.** Each node of a restored cluster records its membership when it starts (`RestoreJoinRecorder`).

**A node that never ran in the first restore.** That restore has started on nodes 1 and 2, and is now stopped. Node 3 then runs `restore`. In one execution, nodes 1 and 2 start again, and node 3 must have their id. In the other, they are restored again, and need a new id, or [their former disks would be admitted](repeated-restore-admits-missed-node.md).
The command and the store are equal in both, so no id is right in each. The command now gives the node none: it leaves `data_dir` empty, and an empty node joins either cluster (`RestoreAttempt.mustJoinEmpty`). Beside a running cluster, it formats the disk as before.

**What remains.** If two nodes that share a partition have missed the first restore, that partition needs one of their disks, so the first to run `restore` gets the first id. If the others are then restored again, it is refused, and must repeat its command. Nothing is lost.
`StoreLineageTest#nodesOfASecondRestoreAgreeIfOneOfTwoThatMissedTheFirstBegins` is expected to fail. These designs were rejected, unbuilt:

| design | why not |
| --- | --- |
| Refuse the command until the cluster runs. | The store shows a running cluster only once partition 0 has a leader, which may need this node. That would block an ordinary node-by-node restore. |
| A node that has never joined discards its disk when a peer has a later attempt. | An abandoned command also leaves a later attempt. Both nodes would then be empty, and their partition would wait for `recover`. |

**Cost.** One listing at each start of a restored cluster's node. A late `restore` watches the store for up to 6 s.

**Tests.** `StoreLineageTest#nodesOfASecondRestoreAgreeIfOneHasJoinedTheFirstEmpty` and `#nodeThatMissedARestoreJoinsEmptyUnlessThatClusterRuns`; `scripts/mutate late-node-of-a-stopped-restore-joins-empty`.
