# Resent events of a wide stream exhausted the heap

**Found by** an independent tester (a model). Resending stored events of a stream with 1,000 fields to 60 partitions ended all three nodes.

**Cause.** A duplicate lookup kept its scanner between slices, with 14 KiB for each field, and any number of lookups can be pending.

**Fix.** Above 32 fields, the scanner lives for one block, so only running workers hold one. A heap reservation was rejected without a trial:
a backfill's lookups share their class with replays, and would wait for long folds.

**Cost.** Such lookups allocate their columns for each block, and read no block ahead; not measured.

**Test.** `WideStreamTest.pendingLookupsKeepNoColumns`.
