# Two drains block the redirect of a move

**Found by** an independent tester (a model), on separate processes. It is open.

**Symptom.** Nodes 1 and 2 are drained together, and one receiver's disk is too small. A drain of that receiver redirects nothing, so all
three drains stay unfinished. All keys stay `FRESH`, but `problems` lists the leaving nodes' logs as over budget, for an unknown reason.

**Cause.** `PlacementPlanner.repairGroup` replaces no running node of a group that has five hosts (`hasTwoMoves`).
[The earlier fix](bug-small-receiver-blocks-drain.md) lets the second drain start the second move.

**Next step.** No fix was attempted. Exempt a receiver that is not yet a voter from that limit. `Placement` does not record which hosts are
voters, so the planner needs that from the reports. Simulate groups with six hosts first.

**Test.** `ConcurrentDrainsTest`, an expected failure.
