# Each record's cost

**Problem.** On six cores, three nodes held load factor 6, and each node's one event loop was saturated at 8. The targets are factor 10, and 33.4 on 14 cores.

## Huge pages for the heap

A ZGC heap is an in-memory file, which gets huge pages only if the host sets `shmem_enabled`. Two earlier attempts collapsed the pages of a heap in use, which [blocks its threads](node-cpu.md), or [gained nothing](event-loop-scheduler.md).
`HeapFile` now collapses each page through an aligned mapping of its own, before the heap grows into it. The heap's mapping then gets the huge page at its first fault.

| ms for 2 MiB, on Linux 7.3 in a virtual machine | small pages | collapsed ahead |
| --- | --- | --- |
| The background thread allocates it | 1.4 | 6.3 |
| A thread of the node first writes all of it | 0.88 | 0.08 |

The background thread pays more, since a huge page is usually memory that the hypervisor has not yet supplied. Clusters of both kinds ran side by side on a quiet machine, with six CPUs each:

| | small pages | huge pages |
| --- | --- | --- |
| Factor 9, past the capacity, in two runs: the loops' cores | 2.79; 2.77 | 2.70; 2.73 |
| Context age p50, ms | 127; 147 | 94; 98 |
| Late decisions, of 324,000 | 17,346; 29,695 | 15,222; 12,173 |
| A backfill of 4 million rows: the loops' CPU seconds | 66.7 | 62.8 |

## The heap limits the event rate

At factor 33.4, acknowledgments took 8 s although the loops were 43% busy. The ids of two minutes may take 40% of the heap, at 48 bytes each, and a local cluster capped its heaps at 8 GiB.
That admits 520,000 records a second, and the load has 720,000. The cap is now a deployed node's 24 GiB.
