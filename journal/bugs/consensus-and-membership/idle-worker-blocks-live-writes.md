# An idle-priority worker could block live writes

**Found by** a review of [the admission design](../../admission-control-law.md). It was not seen on real nodes.

**Cause.** Backfill lookups and replays run at `SCHED_IDLE`, so a busy machine can deschedule them for long. They took two locks that others need: that of
`LookupCache`, which live lookups and segment deletion take, and that of directory creation in `DiskFileStore`, which every seal took.

**Fix.** No user of the cache waits: without the lock, a search is a miss and an addition is skipped. The file store has no lock. A writer that overlaps
another's creation of a directory syncs its own path up to the root.

**Cost.** Contention on the cache can cost a read of a filter page or a block index. This was not measured.

**Test.** `SparseFilterTest#descheduledLockHolderBlocksNoLookup`. The file store's change has no test of its own, since a test cannot suspend a thread inside it.
