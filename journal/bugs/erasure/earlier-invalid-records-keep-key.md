# Invalid records from before 0.3.0 kept an erased key

**Found by** a review, and reproduced in the simulator. After `COMPLETE`, `freshpipe rejected` returned the key, and the WALs and the `invalid_records/` object had it.

**Cause.** Those records are in the metadata group, which no batch rewrote. Its log also kept records that had been cleared.

**Fix.** At each batch, every replica of that group masks its own copy (`InvalidRecordPurger`), compacts its log and purges its WAL. The leader also replaces the object. `COMPLETE` waits for those steps.
No command is replicated, so the format is unchanged. A replica repeats the masking after a restart, and after it has received a snapshot. The listing masks key fields at once, as it does for the partitions' records.

**Cost.** Only in a cluster that has had such records: one more snapshot and purge of the WAL for each batch, and a search of up to 16 MiB at each batch and restart.

**Tests.** `EarlierInvalidRecordErasureTest`, `RejectedListingHeapTest#recordOfAnEarlierReleaseIsListedWithoutItsErasedKey`
