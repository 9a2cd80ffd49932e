# A second restore split its nodes if one had joined the first empty

**Found by** an independent tester (a model). The nodes refused each other, and none became ready. Release 0.3.0 gave all restores one id, and so passed.

**Cause.** A node starts a new attempt only if the store shows that it was part of the last one. Only `restore` recorded that, so a node that had joined empty took its command for a late one of the first restore.

**Fix.** Each node of a restored cluster records its membership when it starts (`RestoreJoinRecorder`).

**What remains.** Node 3 never ran in a first restore, which has started on nodes 1 and 2 and is now stopped. It then runs `restore`. In one execution, nodes 1 and 2 start again, and node 3 must have their id. In the other, they are restored again, and need a new id, or [their former disks would be admitted](bug-repeated-restore-admits-missed-node.md).
The command and the store are equal in both, so no rule of `restore` gives the right id in each. Nothing is lost: node 3 is refused, and its log says to repeat the command. A node could instead discard its restored disk when its peers have a later attempt, but the product deletes no refused node's data by itself.
`StoreLineageTest#nodesOfASecondRestoreAgreeIfOneThatMissedTheFirstBegins` is expected to fail.

**Cost.** One listing at each start of a restored cluster's node.

**Test.** `StoreLineageTest#nodesOfASecondRestoreAgreeIfOneHasJoinedTheFirstEmpty`.

A review (a model) found that the proof holds for `restore` alone. A restored disk that has never joined has no data of its own, so its node could safely take its peers' later attempt.
