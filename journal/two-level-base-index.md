# A two-level index of a base

[Coalescing blocks](bugs/memory-and-overload/base-indexes-exceed-memory-limit.md) kept the indexes of bases near `memory_limit`, but a read then took a block of up to 1/32
of the heap, the larger blocks stayed in the file, and at that size the indexes grew linearly again.

The file format is unchanged. A leaf is a run of the file's index entries, at least 64 and 2 KiB. Opening or writing a file builds a root with each
leaf's first key, position and checksum. The root and the leaves are both a `BlockTable`.

Paging had been rejected because the event loop's search would need I/O. That was wrong: the loop reads only resident bases, so the leaves
can be loaded with the image. Any other read already waits for a worker.

| option | result |
| --- | --- |
| A cache of single leaves | Not built: it needs a lock or a copy for each lookup. |
| Always evict the leaves with the image | Not built: every load of a row would take two reads, even with small indexes. |
| Evict them only while all indexes exceed a quarter of the limit | Chosen. |

The leaves follow the blocks, so a writer at first held all of them: a review measured 672 KiB against a limit of 128 KiB. Writing them among the
blocks would need a new format, so a writer that has no memory for them spills them to a temporary file.
The roots grow with the bases: by calculation 0.1% of their size with the longest keys, and 0.005% with short ones.
