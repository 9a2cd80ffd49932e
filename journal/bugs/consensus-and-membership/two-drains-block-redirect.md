# Two drains block the redirect of a move

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Nodes 1 and 2 are drained together, and one receiver's disk is too small. A drain of that receiver redirects nothing, so all
three drains stay unfinished. All keys stay `FRESH`, but `problems` lists the leaving nodes' logs as over budget: a removed voter gets no entries, but
keeps its replica until the move ends.

**Cause.** `PlacementPlanner.repairGroup` replaces no running node of a group that has five hosts (`hasTwoMoves`).
[The earlier fix](small-receiver-blocks-drain.md) lets the second drain start the second move.

**Fix.** The limit is gone. `Reconfiguration` changes one voter at a time whatever the target is, and dead nodes could already exceed the limit.

**Cost.** If all three nodes of a group are drained together, three copies run at once.

**Tests.** `ConcurrentDrainsTest`, and `MoveCompletionTest` for a group with six hosts.
