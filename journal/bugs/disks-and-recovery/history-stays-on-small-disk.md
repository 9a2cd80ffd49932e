# Replicas went to, and stayed on, disks that were too small

**Found by** independent testers (models), and in a drill. A tester suspected the part about index nodes, and a unit test confirmed it.

**Symptom.** A move to a small disk never ended. A node with a smaller replacement disk left old history on two replicas, although another node had
space. Index copies were balanced onto a full disk.

**Cause.** Placement left a tenth of a disk free, but a copy needs 1 GiB and room for eight files. The planner did not learn of a copy that waits
for space. `IndexPlanner` ignored free space.

**Fix.** `DiskSpace` also applies the copy's rule, with the largest file that the history can have. A replica reports that it waits for space, in
an optional field, and then moves like that of a draining node. The planner's rule is the stricter one, so the replica does not move back. An index
node with under 2 GiB gets no copy for balance, and is the last choice for a replacement.

A review suspected, and the simulator showed, that a drain whose receiver filled up waited for the replacement delay of 10 minutes. A replica of a moving partition now reports after 10 s.

**Cost.** A drain needs receivers with up to 2 GiB to spare. A dead node's replica still goes to a smaller disk if there is no other, since a third
voter protects new events. The size of an index copy is still unknown to the planner.

**Tests.** `SmallReceiverTest`, `FullReceiverTest`, `ResourceShortageTest.historyRegainsThreeCopiesBesideASmallDisk` and `IndexPlannerTest.copiesAvoidANodeWithoutDiskSpace`.
