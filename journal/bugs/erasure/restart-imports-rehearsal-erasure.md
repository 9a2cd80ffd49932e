# A restart applied a rehearsal's erasure

**Found by** an independent tester (a model), before the release. Release 0.3.0 had restored one backup twice, and both clusters were upgraded. A key was erased in one, and the other lost its events at its next restart.

**Cause.** An erasure's owner was the cluster's first history id, which 0.3.0 gave to all restores of one backup. The check at each start took the erasure for one that the cluster's own disks had lost.

**Fix.** The owner is never the first id. A cluster adds a random id before it accepts any command.

**Cost.** None.

**Test.** `StoreLineageTest#restartSkipsTheErasureOfARehearsalWithTheSameFirstId`.
