# A node that missed a second restore of one backup was admitted

**Found by** an independent tester (a model).

**Symptom.** The node's later history continued that of the restored nodes, and the advised `recover` brought the discarded events back.

**Cause.** The first history id was a hash of the backup alone.

**Fix.** Half of its bits now identify the attempt. The nodes' commands agree on that through `restores/`: each joins the newest attempt for its founding nodes, unless the node was already part of it and that cluster has started. A cluster records its start before it imports erasures, and so before any write.

Counting the earlier runs alone would split a cluster whose last node is restored after the first ones have started. A `--time` option would need the operator to know of the risk.

**Cost.** `restore` writes to the store. Running it again on one node of a running cluster gives a node that is refused; an empty `data_dir` joins.

**Tests.** `StoreLineageTest#nodeThatMissesASecondRestoreOfOneBackupIsRefused` and `#nodesOfOneRestoreAgreeDespiteRepeatedAndLateCommands`.
