# A restart beside a full disk with preallocated WAL stops its partitions

**Found by** an independent tester (a model), on separate processes. A review found the same for a disk that fills after the pair has formed.

**Symptom.** Node 3's disk is full, but up to 12 MiB of its preallocated WAL are unused, so it is ready and no problem names it. Node 2
restarts while writes exhaust that WAL. All 200 keys were then unwritable for the 30 s observed, and `recover` restored under 30 in 3 s.

**Cause.** The probe entry of [the earlier fix](full-disk-blocks-reconfiguration.md) fits in the preallocated WAL, so
`LeaderPlanner.isProbeStoredBy` lets nodes 1 and 3 form a pair. The pair then stalls, and cannot commit node 2's return.

**Fix.** When `WalFileSupplier` first fails, up to 8 MiB of WAL remain. The node keeps them for votes and membership changes:

- It reports that it accepts no writes, so a leader that needs it for a quorum admits none. The reason appears in the status.
- No pair forms with it.
- It refuses data entries, except one that is still uncommitted when the leader resends it. A quorum may need that entry, and a membership
  entry cannot pass it.

Each rule only refuses or delays a step that Raft never requires, and no format changes.

**Cost.** Such a node goes stale, and a pair with it refuses writes, up to 8 MiB earlier. A dead voter [is not removed](../consensus-and-membership/dead-voter-stays-beside-limited-node.md)
meanwhile. A pair still stops if more than the remaining WAL is in flight when the disk fills, until space is freed.

**Tests.** `FullDiskInPairTest` and `RestartWithSecondFaultTest.partitionResumesBesideAFullDiskWithPreallocatedWal`. The simulator's WAL had no
preallocated size. That test and the random `FULL_DISK` fault now set one.
