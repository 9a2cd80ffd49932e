# A split near a full stop reported a loss that had not happened

**Found by** the simulator, in `SPLIT_WITH_OBJECT_STORE`. A split was cancelled, all nodes stopped, and a later split completed.
The cluster then logged that a child had started from older disks, and refused every session once with `CLUSTER_RESTORED`. No event was lost.

**Cause.** The metadata records [each log's last offset at its start](../backup-and-restore/copies-of-running-disks.md), and a higher offset from an earlier history id proves a loss.
A child commits its start before it has copied its parent, so it recorded an offset near 0. The uploaded tail of the discarded child had a higher one.
A session's offset of a child that was still copying at a full stop is compared in the same way.

**Fix.** A child that is copying reports at least the offset of its parent's start under the same history id, since all its earlier records are the parent's.
If the parent's start has no offset, as below feature level 4, the child's sets no limit.
Recording no limit for any such child would be simpler, but would miss a real loss after a return to disks that were copied during a split.

**Cost.** After a full stop during a split, a child resumes its copy one metadata change later. No format changes.

**Test.** `PartitionSplitTest#childReportsALossOnlyAboveItsParentsOffsetAtTheFullStop`, and the mutation `child-start-records-parent-offset`.
