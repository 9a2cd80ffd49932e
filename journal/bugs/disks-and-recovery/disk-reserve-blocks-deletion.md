# A full disk could not delete its history

**Found by** an independent tester (a model).

**How it showed.** With free space at `disk_reserve`, `drop --stream` deleted nothing, and writes were then refused for good.

**Cause.** A segment is deleted only after its replacement is written, and `DiskFileStore` refused every file at the reserve.

**Fix.** A rewrite creates a replacement file, which may use three quarters of the reserve. Its first chunk is always allowed, which
covers an empty output. The planner counts that space, so a segment that also has unexpired events is rewritten too.

**Cost.** The WAL can briefly have only a quarter of its reserve. Merges still stop at 1 GiB above it.

**Test.** `HistoryRewriteTest.deletesExpiredRecordsWhenOnlyTheReserveIsFree` and `DiskFileStoreTest.replacementFileMayUseAPartOfTheReserve`.
