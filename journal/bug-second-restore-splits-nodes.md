# A second restore split its nodes if one had joined the first empty

**Found by** an independent tester (a model). The nodes refused each other, and none became ready. Release 0.3.0 gave all restores one id, and so passed.

**Cause.** A node starts a new attempt only if the store shows that it was part of the last one. Only `restore` recorded that, so a node that had joined empty took its command for a late one of the first restore.

**Fix.** Each node of a restored cluster records its membership when it starts (`RestoreJoinRecorder`).

**What remains.** If a node never ran in the first restore and is the first to run the second, its command is identical to a late one. Repeating that node's restore joins the others, and the log now says so.

**Cost.** One listing at each start of a restored cluster's node.

**Test.** `StoreLineageTest#nodesOfASecondRestoreAgreeIfOneHasJoinedTheFirstEmpty`.
