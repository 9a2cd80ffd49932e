# A receiver without disk space blocked two drains

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Node 1 was drained to a node with too small a disk for the copies. Adding a large node and draining the small one changed nothing.

**Cause.** `PlacementPlanner` moved a running node's replica only after the group's current move had ended, even if that node was its receiver.

**Fix.** A draining node's replica also moves while its group has one unfinished move, regardless of the limit on a node's moves.

**Cost.** If two of a group's nodes are drained together, both copies run at once, and a node can exceed 8 moves.

The planner's choice of that receiver has [its own fix](../disks-and-recovery/history-stays-on-small-disk.md).

**Test.** `PlacementPlannerTest.drainOfAReceiverRedirectsItsUnfinishedMoves`.
