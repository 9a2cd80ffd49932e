# A replica stayed behind after a cut

**Found by** an independent tester (a model), on separate processes.

**Symptom.** After a 12 s cut had healed, some of the node's replicas stayed behind for up to 38 s.

**Cause.** During the cut, the leader appended only empty and membership entries, and then compacted its log. Its snapshot had a higher index than
the follower's log, but the same offset. The follower needs the snapshot's history in segments before it installs it. But `PartitionLog` compared
offsets, took the offer as outdated, and fetched nothing. So the follower waited for its own next seal, which comes every 30 to 90 s.

**Fix.** An offer is outdated only once the follower has reached its index. **Cost.** None.

**A wrong guess.** Reading suggested a livelock of probes: if two appends shared a reply, the second one's rejection replaced the conflict that the first had
found. That defect is real, and a reply now has the lowest index of a probe's rejections. But the case still failed in three of three cuts. A log of
the replies then showed a snapshot that was refused every 10 ms, also in partitions that the node had never led.

**Tests.** `SnapshotOfferTest`, and `FollowerStateTest` for the probes.
