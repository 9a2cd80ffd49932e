# A scan's keys and a comparison's examples counted against no heap share

**Found by** a review, from reading. No process has been seen to fail this way.

**Cause.** A scan reserved a fixed amount, although a query of `training-set` can have 40,000 keys, which it decodes and indexes.
A comparison kept two whole values for each feature. Each can come from another key, so the limit on one answer did not bound their sum.

**Fix.** A scan also reserves 32 bytes for each byte of its query. An example whose values exceed 8 KiB has only its key.

**Cost.** On a small heap, fewer scans with many keys run at once.

**Limit.** A node's first scan is admitted whatever its size, which is at most 64 MiB more.

**Tests.** `ScanQueryHeapTest`, `FeatureDifferenceTest`.
