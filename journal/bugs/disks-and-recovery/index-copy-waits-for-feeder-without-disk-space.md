# An index copy waited for a feeder that could not write a base

**Found by** two independent testers (models), on separate processes.

**Symptom.** One replica node had under 256 MiB free above `disk_reserve`, and kept its leaderships. A restarted index node never
loaded those partitions. Once both index nodes had restarted, a third of all keys were refused. No message named the node or its disk.

**Cause.** A copy asks only its feeder for a base, and left a feeder only when its proofs stopped. The feeder needed a merge, which
never starts without space, and its offer gave no reason. Merges that fail, and a replay on a leader with under 2 GiB, blocked a copy in the same way.

**Fix.** `BaseExporter` names the disk problem in the offer's existing reason field. `FeederSelector` then moves to the next replica,
at most once a second, and returns to the leader only when every view is loaded. If no replica can help, `/readyz` names a node and the cause.
A timeout was considered instead, but it cannot tell a long merge from one that never starts.

**Cost.** While it loads from a follower, a copy learns of commits slightly later. The feeder and the index node must both run this release.

**Tests.** `IndexCopyAvailabilityTest`, `FeederSelectorTest`, and the mutations in `index-availability.toml`. The first version of the test passed
without the fix: it restarted the copy within 1 s of its first load, so the feeder still offered the empty base.
