# The indexes of rows exhausted the heap

**Found by** a review, for bases. Reading that code showed the chains.

**How it showed.** With heaps of 384 MiB, a node ended after 27,500 keys with a common prefix of 1,010 bytes under 24 views. With
`memory_limit: 8GiB`, two ended after 286,000 short keys under 100 views.

**Cause.** Both indexes are on the heap, but count only against `memory_limit`. A base's index has a key prefix for each block of 4 KiB, which
was a quarter of such a base. The chains' hash index takes up to a quarter of their size.

**Fix.** A block grows to 64 times the prefix that would end it, up to the 32 KiB that a read copies without waiting. Earlier releases read
such blocks, since a block has always had any length. Chains are merged, and at last discarded, by the size of their indexes too.

**Cost.** A read of a key with a long common prefix copies up to 32 KiB. A node with a small heap and a large `memory_limit` merges more often.

**Open.** The bases' indexes still grow with the bases: 0.7% for short keys, and 3 to 6% for the longest. A heap of 384 MiB thus holds about
6 GB of bases with such keys. A bound needs an index that is read from its file in pages, which changes every read of a row; that was not
attempted. Refusing writes is no bound, since a replay adds bases too.

**Tests.** `RowIndexHeapTest`, whose `baseIndexFitsInTheHeapAtAnySizeOfTheBase` is expected to fail.
