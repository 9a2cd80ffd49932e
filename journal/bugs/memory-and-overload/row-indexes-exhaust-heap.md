# The indexes of rows exhausted the heap

**Found by** a review, for bases. Reading that code showed the chains.

**How it showed.** With heaps of 384 MiB, a node ended after 27,500 keys with a common prefix of 1,010 bytes under 24 views. With
`memory_limit: 8GiB`, two ended after 286,000 short keys under 100 views.

**Cause.** Both indexes were on the heap, but counted only against `memory_limit`. A base's index has a key prefix for each block of 4 KiB, which
was a quarter of such a base. The chains' hash index takes up to a quarter of their size.

**Fix.** A block grows to 64 times the prefix that would end it, up to the 32 KiB that a read copies without waiting. Earlier releases read
such blocks, since a block has always had any length. Chains are merged, and at last discarded, by the size of their indexes too.

That left the bases' indexes unbounded, so `BaseIndex` now keeps them in the off-heap pages of the row memory, and reads and writes them in chunks of
256 KiB. The file format is the same. Each `RowBase` handle holds a reference, so a task's duplicate keeps the pages after the live handle closes.

**Rejected.** An index that is paged in from its file would add I/O to the event loop's search for a block. Refusing writes is no bound, since a
replay adds bases too.

**Cost.** A read of a key with a long common prefix copies up to 32 KiB. A node with a small heap and a large `memory_limit` merges more often.
Each step of a block search copies a key prefix; that was not timed. A block's entry has 20 bytes instead of 16. The indexes could still
[exceed `memory_limit`](base-indexes-exceed-memory-limit.md).

**Tests.** `RowIndexHeapTest`. The heap's account no longer has the bases' indexes, so its assertion alone could not fail. The test now also measures what
opening a base allocates, and takes the index's size from the base.
