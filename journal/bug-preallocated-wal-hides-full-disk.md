# A restart beside a full disk with preallocated WAL stops its partitions

**Found by** an independent tester (a model), on separate processes. It is open.

**Symptom.** Node 3's disk is full, but up to 12 MiB of its preallocated WAL are unused, so it is ready and no problem names it. Node 2
restarts while writes exhaust that WAL. All 200 keys were then unwritable for the 30 s observed, and `recover` restored under 30 in 3 s.

**Cause.** The probe entry of [the earlier fix](bug-full-disk-blocks-reconfiguration.md) fits in the preallocated WAL, so
`LeaderPlanner.isProbeStoredBy` lets nodes 1 and 3 form a pair. The pair then stalls, and cannot commit node 2's return.

**Next step.** No fix was attempted, since it changes a membership rule. Give the simulator's WAL a preallocated size. Then let a node whose
`WalFileSupplier` fails report that in its replies and as a problem, and form no pair with it, also when it is the leader.

**Test.** `RestartWithSecondFaultTest.partitionResumesBesideAFullDiskWithPreallocatedWal`, an expected failure. It stalls the WAL 3 s after
the disk fills.
