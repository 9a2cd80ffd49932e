# The merge of a wide stream exhausted the heap

**Found by** an independent tester (a model). A review found the other sites.

**How it showed.** The background merge of 64 segments of a stream with 1,000 fields ended every node, and again at each restart.

**Cause.** `RewritePlanner` counted file bytes, but a scanner allocates 14 KiB for each field.

**Fix.** `RewriteHeap` estimates a merge by fields, records and buffers. The planner takes the inputs that fit in the maintenance share, at
least two, and the task [reserves](folds-exhaust-heap.md) that much. Three other allocations also grew with the width:

- A decoded block index took 12 bytes for each page, about as much as a sparse stream's file. It now keeps the encoded lengths, and
  decodes one stripe at a time.
- Readers and writers kept the largest string buffer that each column had ever needed. They now free them above a total.
- The scans for recent ids at a restart ran for all partitions at once. They now reserve their scanners.

**Rejected.** Sizing the columns by the section's field count. A block in which the field count grows has 1,024 records and all columns.

**Cost.** A wide stream on a small heap merges two segments at a time, so its records are rewritten more often. A duplicate lookup
that reads a block decodes its stripe's page lengths first.

**Test.** `WideStreamTest`.

**Upgrade from the crash loop.** On release c74e9a4, all three nodes had run out of heap, and two again after their restart. They started and merged
on this build, and all 388,000 acknowledged events were read.
Each key's count was right, and no node exited.
