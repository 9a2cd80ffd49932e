# A move ended on an outdated report

**Found by** an independent tester (a model), by reading. The simulator reproduced it.

**Symptom.** A move completed while the metadata group had no quorum. One of the three voters then lost its disk. When the metadata leader returned,
it ended the move, and the former replica was deleted beside only two complete copies. No event was lost.

**Cause.** `LeaderPlanner` stored `settledEpoch` once and never withdrew it. `TopologyManager` also kept the highest value for its whole term.

**Fix.** A leader computes the value for each report. The metadata leader uses a report for one delta only.

**Cost.** A move waits for a voter that fails before the report. A failure between the report and the deletion still leaves two copies, as one
just after the deletion does.

**Test.** `MoveCompletionTest`.
