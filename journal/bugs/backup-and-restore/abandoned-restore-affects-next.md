# An abandoned `restore` command changed the next restore

**Found by** a review and an independent tester (a model), and reproduced in the simulator. Nodes [join the newest attempt](repeated-restore-admits-missed-node.md) that has not started, whatever its age.

| how it showed | cause | fix |
| --- | --- | --- |
| A replacement lacked a longer retention, or a topic's hold, from after the abandoned command. | Its nodes took [that command's changes](apply-between-restores-splits-nodes.md). | A node takes outdated changes only if that cluster has started, or for a rehearsal whose source has run for at most an hour since the last command. |
| A replacement counted as a rehearsal, so later restores would skip its erasures. | The abandoned command's role took precedence, unless its node was restored again. | Until the cluster starts, the newest command overwrites the other nodes' roles. A default overwrites no declared role. |

The second case explains an emptied node of a running replacement that recorded `rehearsal` and stayed unready. Its `restore` equals the first command of a rehearsal, so it starts a new attempt, as intended. With an empty `data_dir` and no `restore`, it joins.

**Cost.** If the source gets an `apply` between the commands of a declared replacement, the nodes refuse each other, and the earlier ones must repeat theirs. Each command reads the other nodes' roles.

**Tests.** `StoreLineageTest#restoreTakesOutdatedChangesOnlyFromAStartedAttempt`, `RestoreRoleTest#abandonedCommandMakesNoLaterRestoreARehearsal` and `#newestDeclaredRoleOutlastsALaterDefault`.
