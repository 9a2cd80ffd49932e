# The indexes of bases exceeded `memory_limit`

**Found by** a review.

**How it showed.** Three nodes with `memory_limit: 64MiB` got 90,000 keys of 1 KiB under 28 views, which made 2.4 GiB of bases. At rest, each held 98 MiB
of row memory.

**Cause.** An index has an entry for each block, and is never evicted. So it took a fixed 0.8% of its base, or up to 6% with the longest keys. Opening a
file also held its whole encoded index in memory.

**Fix.** Once the indexes take a quarter of the limit, a new index coalesces adjacent blocks. Their size doubles with each further 1/32 of the limit, so the
indexes grow with the logarithm of the bases. The CRC-32C of two blocks follows from their checksums, so opening a file coalesces its blocks without
reading them. The encoded index is decoded through one buffer. The format is the same, since a block has always had any length.

The same load then left 51 to 55 MiB, also after a restart, and all 1,600 sampled reads were right. That was one run of each build. While the load ran,
merges were behind and the chains used their own allowance of a fifth of the heap size: the peak was 168 MiB, and 203 MiB before.

**Rejected.** Paging the index from its file. The writer would need a temporary file, since the index follows the blocks, and the event loop's search for
a block would need I/O.

**Cost.** Above that quarter, a read that misses the cache reads a larger block, and waits for a worker if it is over 32 KiB. That holds for every base that
is written or opened then, small ones too. The 400 sequential reads of one node took about 2.4 s instead of 1.7 s.

**What remains.** A block is read onto the heap, so it stops growing at the size limit of a row, 1/32 of the heap. From there the indexes grow linearly
again. By calculation, that is at most 1 KiB for 6 MiB of a base with the longest keys and a heap of 400 MiB.

**Tests.** `RowIndexHeapTest#baseIndexStaysWithinTheMemoryLimit` and `CoalescedBlocksTest`.
