# A log over its memory limit never committed again after a restart

**Found by** two independent testers (models). One read it, and the other showed it on separate processes.

**Symptom.** The disks were at `disk_reserve` during a burst, or the nodes restarted with a smaller heap. After a restart of all nodes, the partition
refused reads and writes for good, although the disks had space.

**Cause.** The followers refused the leader's last entry for lack of memory. Only sealing frees memory, and it needs a commit, which needs that entry.

**Fix.** A follower takes a resent entry that is still uncommitted, as it already did with a full WAL. It does so only up to the leader's last index at the
first such resend. Otherwise a slow third replica, which leaves every resent entry uncommitted, would let the log grow without limit.

**Rejected.** A tighter check at the leader does not cover the smaller heap.

**Cost.** In each term, a follower can exceed its limit by the entries that its leader had already admitted.

**Tests.** `FullTailTest` and `FollowerStateTest`; `scripts/mutate full-tail`.
