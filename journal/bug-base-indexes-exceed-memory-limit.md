# The indexes of bases can exceed `memory_limit` (open)

Found by a review. An index takes about 0.8% of its base, off the Java heap, and is never evicted. Bases of about 125 times `memory_limit` therefore exceed it,
or 17 times with keys of 1 KiB. No load has shown a crash.

No fix was tried. It needs an index whose pages are read on demand, since reads, merges and copies all assume that it is in memory.

Test: `RowIndexHeapTest#baseIndexStaysWithinTheMemoryLimit`, an expected failure.
