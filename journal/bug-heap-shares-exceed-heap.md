# The heap shares, with the ids and cached rows, exceeded the heap

**Found by** a review.

**How it showed.** Heaps of 384 MiB held 57 MiB of ids and a full cache of 2 MB rows. Then one node got 16 MB writes from six connections,
reads of 14 MB from six more, and replays of eight views. It ended with an `OutOfMemoryError` about 30 s later.

**Cause.** Each share was a fixed part of the heap, and three limits were 64 MiB on any heap. Heap dumps showed no single owner: cached rows,
ids, request bodies, answers and decoded requests had 30 to 57 MiB each.

**Fix, in part.** `HeapBudget` knows the resident data. Cached rows yield to the ids, the log's tail and the indexes. Background shares and
large requests yield to all of those. The limits of 64 MiB follow the heap.

**Failed attempts.** With cached rows yielding only at half of the heap, the node ended about 55 s into the load. With the fixed 128 MiB
subtracted but pending answers still at 64 MiB, it ended after about 65 s.

**Cost.** A node with many ids caches fewer large rows. A request that needs over 1/12 of the heap can get 503 for as long as the resident data
is large.

**Open.** The same load, with three nodes on two cores, still ended the node in one of two runs, after over 80 s.
The transient shares do not yield to each other, and their sum exceeds the heap. One pool would let a replay refuse live writes,
so a bound needs folds that give up their memory on demand. A table of ids is also not counted while it loads.

**Tests.** `RequestMemoryTest#residentDataRefusesOnlyARequestThatNeedsItsMemory` and `ResidentHeapTest`, whose `allSharesFitInTheHeapTogether` is
expected to fail.
