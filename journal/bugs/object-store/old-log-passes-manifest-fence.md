# An old log passed the manifest fence after an outage of the store

**Found by** a review of [the fence](../disks-and-recovery/recover-loses-merged-history.md). The simulator reproduces it.

**Symptom.** Three nodes start from old disks while the object store is absent, take writes, and restart. When the store returns, no loss is recorded.
The leader replaces the newer manifest and deletes its objects, which are the only copy of the evicted history and of the later events.

**Cause.** The fence compared only the manifest's term and index with the log's, and an old log can reach both.

**Fix.** A leader commits no object before it has passed the fence, so an old log keeps its old objects. The fence reads the newest manifest,
and reports a loss if that has a later upload than the log has. A term has one leader, which numbers its uploads, so they have one order.

**Cost.** One more read of the store for each partition and term.

**Limit.** If that manifest is corrupt too, only its term and index are compared.

**Test.** `RelatedHistoryTest#oldLogThatOutgrowsTheManifestWhileTheStoreIsAbsentRecordsTheLoss`; `scripts/mutate fence-compares-uploads`.
