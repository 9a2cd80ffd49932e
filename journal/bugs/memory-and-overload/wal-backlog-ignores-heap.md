# A stalled WAL kept 64 MiB on a heap of any size

**Found by** a review. No crash was shown.

**How it showed.** In the simulator, a node with a heap of 128 MiB and a stalled disk kept more than a quarter of it in WAL batches.

**Cause.** `ResourceLimits` had a constant limit.

**Fix.** The limit is an eighth of the heap, and at most 64 MiB.

**Cost.** With a heap under 512 MiB, a slow disk refuses writes earlier.

**Test.** `WalBacklogHeapTest`.
