# A disk that was full for 35 s lost all of its replicas

**Found by** an independent tester (a model), once. The simulator reproduces it.

**Cause.** A replica that falls behind on a full disk needs history that does not fit. It reported that at once, and the planner
[moves such a replica](history-stays-on-small-disk.md). A short fault thus started a copy of the node's whole history.

**Fix.** A replica reports it only `replacement_delay_seconds` after its first wait, as for a node that is down. The time counts until its history is complete, or it restarts.

**Cost.** History that never fits, as on a smaller replacement disk, stays on two replicas for that much longer. `drain` does not wait.

**Test.** `BrieflyFullDiskTest`.
