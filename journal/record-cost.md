# Each record's cost

**Problem.** On six cores, three nodes held load factor 6, and each node's one event loop was saturated at 8. The targets are factor 10, and 33.4 on 14 cores.

## Where the time goes

One profile of e7393914 at factor 7, where a node stores 151,000 records and answers 12,600 reads a second. The limits are those of [a node](node-cpu.md) and of [a row](live-rows-cost.md#the-roofline).

| | cores of three nodes | for each | limit |
| --- | --- | --- | --- |
| The loop: reads | 0.87 | 23 µs a read | 13 |
| Folds | 0.55 | 1.2 µs a record | 0.6 |
| Validation, ids, appends and Raft | 0.35 | 0.8 µs a record | 0.3: two cache misses, a hash and three copies |
| Sockets; ticks and housekeeping | 0.18; 0.16 | | |
| Replays and their copies | 0.60 | | |
| Seals, their digests and the followers' ids | 0.38 | 0.8 µs a record | 0.4 |
| The WAL's thread | 0.22 | | |
| The control loop; the compiler; the collector; heap growth | 0.15; 0.15; 0.13; 0.14 | | |
| Late events' lookups | 0.07 | 50 µs a lookup | |

No class has 5% of the samples. The write path is a seventh of the loop, so even at no cost it would raise the capacity only from factor 7 to 8.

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
| The same in a later run, with all other changes | 64.7 | 63.8 |

## The heap limits the event rate

At factor 33.4, acknowledgments took 8 s although the loops were 43% busy. The ids of two minutes may take 40% of the heap, at 48 bytes each, and a local cluster capped its heaps at 8 GiB.
That admits 520,000 records a second, and the load has 720,000. The cap is now a deployed node's 24 GiB.

## Copies

Arrays of record bytes were 37% of all allocation. A peer frame was copied to remove its checksum, and each client frame and open entry had an array of its own. Those three copies are gone.
The partitions of a loop also share their cursors, and a write that waits for nothing skips the fair queue.

In one cluster with both builds, two nodes that led equally many records allocated 353 and 250 MiB of byte arrays on their loops. The CPU time's change was within the noise, which is 8% between such nodes.

## Tried, and not kept

Most of these ran on the nodes of one cluster, so that all had the same host. A backfill loads them equally, to about 2%.

| change | result |
| --- | --- |
| `InlineSmallCode=2500`; with `FreqInlineSize=325` too | A backfill's loop took 10.40 and 10.27 s, against 10.39. The compiler took 1.2 and 2.0 times as long. In one run past the capacity, both together had the fewest late decisions. |
| Huge pages for the code cache, or for all anonymous memory | No change beyond the noise, before and after a collapse under live load. |
| The WAL's batch stays in its buffer until it is durable | It saves a fifth of the loop's byte arrays, but 0.1% of its time. The first version wrote fragments that recovery refused, since their encoder takes the array's length for the batch's. |

| estimated only | gain | why not |
| --- | --- | --- |
| `O_DIRECT` for the WAL | 2% of a node | Its two writes against SIGKILL would both reach the device. |
| Followers index no ids below 500,000 | 2% | A failover would index for 0.3 s. |
| Lookups on the loop if the filters are cached | 1% | The loop's own time would not fall. |
| Early seals of only the largest tails | 3% of a node with 500 replicas | Not built. There, half of the seals have too few records to be [shared](shared-segments.md). |

## Result

**Both targets are missed.** With four [shards](shards.md#half-of-the-cpus), 21 cores hold factor 24 on 12.9. On six cores, factor 9 saturated the loops, with huge pages and before the cheaper copies and reads.
The last runs at factors 7, 8 and 10 lost over 1,000 s of CPU time to the host, so they show nothing. Factor 10 needs a loop that is about a third cheaper, and reads and folds are 62% of it.

## The heap at factor 33.4

Recent ids take 2.1 GiB of each node's heap at the whole of Kestrel Pay. `HeapSizer` gave them the
same headroom as all other live data, so the heap grew by 4 GiB more while the load ran, and new
pages had to be touched. They are arrays without references, so four fifths of them now get none.

Two runs of each on a 32-core machine, 70 s of warm-up and 20 s measured, nodes on 21 CPUs:

| | Resident GiB for each node | Late decisions | Context age p99.9 | Cores |
| --- | --- | --- | --- | --- |
| Before | 7.3 to 9.9 | 61,852 and 82,167 | infinite | 15.5 and 15.4 |
| After | 6.7 to 7.1 | 0 and 0 | 122 and 84 ms | 15.8 and 15.8 |

Two runs don't prove the cause of the late decisions: the host delayed the second run "before", and
an earlier run without the change had none. Of the 15.8 cores, shard loops take 8.3, replays 2.5,
seals and merges 2.0, connections 1.0, the collector 0.5 and the WAL 0.4. The target is 14.

**Tried and reverted:** a `RecordCursor` that decodes all fields in one pass. Reading every field
fell from 42 to 35 ns, but reading only the header rose from 7.7 to 9.0 ns, and most callers do that.
