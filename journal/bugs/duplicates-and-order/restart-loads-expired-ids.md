# A restart loaded the expired ids of every idle partition

**Found by** a review. The simulator showed the load; no crash of a node process was shown.

**Cause.** A load took the 125 s before the partition's last record, however old that was. One partition may use nearly all of the memory
for ids, so bursts on several partitions in turn were loaded as several times the limit.

**Fix.** A load waits for cluster time and takes the 125 s before it, which is the rule of eviction. So the loaded table is one that a
running node could have had, and an older copy is found in history as usual. A leader accepted no write without cluster time before either.

**Rejected.** Reserving 40 bytes for each record of the scanned segments: one merged segment would make all loads run in turn.

**Cost.** At a cold start, the load begins after the clocks agree.

**Test.** `UnreservedHeapTest#restartLoadsNoExpiredIdsOfIdlePartitions`.
