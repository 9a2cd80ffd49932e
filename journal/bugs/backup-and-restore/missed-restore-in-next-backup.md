# A node that missed a restore rejoined at the next one

[One history id](../../history-id.md) has since replaced the mechanism described here.

**Found by** an independent tester (a model), on separate processes at feature level 1.

**Symptom.** A node was down during a restore, and kept its disk. The next backup had that disk, and was restored. All 6 runs failed: nodes halted
or keys were refused, and in 2 runs `FRESH` answers had discarded events in place of acknowledged ones.

**Cause.** `restore` overwrote the epoch, so the two histories got the same one. Their logs had different entries under equal terms and indexes.
At level 2, a version gap refused the node.

**Fix.** `restore` also leaves a file whose name has the new epoch and the previous one. The peer hello has these pairs, and two nodes refuse each other if one epoch has
different predecessors. The files of all restores are kept, so a further restore does not admit the node either. An emptied node has none.

**Rejected.** Deriving the new epoch from the previous one. The minute leaves about 5 bits for that, so histories would collide. c74e9a4 would also
show a wrong time, and refuse its own next `restore`.

**Cost.** A node that got a wrong `--time` is still refused after all nodes are marked again; its backup must be copied again. That cannot be told from
a restore that the others missed. A hello has up to 8 more bytes for each restore.

**Limits.** At level 1 it does not cover a node that runs c74e9a4, a second restore that was marked by that release, or a missed restore that was not marked.
A node that was emptied after the second restore accepts both sides, which still refuse each other.

**Tests.** `ForeignDataSimulationTest#nodeThatMissedARestoreIsRefusedAfterLaterRestores`; `scripts/mutate previous-restore-epoch`.
