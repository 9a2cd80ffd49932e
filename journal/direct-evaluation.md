# The cost of rows on the event loop

**Problem.** Six cores must hold load factor 10, and each node's loop saturated at about 9. Reads and folds were 62% of it, so they had to cost half as much. **That is missed: the rows' part of them costs about a tenth less.**

## Method

`LivePathBenchmark` runs the rows of one node without sockets: sparse ones at factor 10, or a day-35 template with a quarter of the keys at factor 2. Two or three builds ran at once on one CPU, and equal builds then agree within 2%.
Each figure is the last two reports of one such run. The checksums of all answers were equal for every build.

| the first build | sparse | day 35 |
| --- | --- | --- |
| µs a record; a read | 0.63; 9.7 | 0.58; 17.8 |
| µs a read, when the same 57 reads follow at once (at factor 4) | 4.8, against 10.9 | |

So over half of a read waits for memory or folds a hot row's new updates. On day 35, `count_distinct` was 35% of a read, and most of that was in keys with a sketch.

## Each change

| change | sparse: record; read | day 35: record; read |
| --- | --- | --- |
| `DistinctAnswer` searches a row's encoding in place. The counter had copied it, and updated both its exact map and its sketch. Estimates are remembered by coupon count. | 0; -2% | 0; -4% |
| Projection writes plain fields straight from the record, and prefetches only the lines that an append touches. This was measured with a cached thread-local lookup, 1.5% of a record, which `core` may not have. | -5%; 0 | -5%; -2% |
| A read loads its chain's node and its base row together, and reaches the cache's index and slots through four objects fewer. | -2%; -5% | -3%; -1% |
| An answer skips the failures and capped values of a row that has none. | 0; -2% | 0; -4% |
| `DenseRegisters`: a busy sketch's levels have a byte for each register, in place of a repack. | 0; -3% | 0; -4% |

Together, in one further run of the first and the last build:

| µs | before | after |
| --- | --- | --- |
| sparse: a record; a read | 0.62-0.73; 8.9-10.5 | 0.60-0.67; 8.4-9.0 |
| day 35: a record; a read | 0.61-0.72; 18.2-21.1 | 0.53-0.67; 15.5-18.7 |

No cluster was run with and without these changes, so their effect on the capacity is unmeasured.

## What failed

| change | result |
| --- | --- |
| A series adds its updates straight to the window's total, without buckets. | No change. The core had been doing that work while it waited for memory. This is also why code was not generated for each view. |
| Varints decoded from one word, without a loop. | Records took 4% longer. |
| No row stays decoded for being read often. | Reads took up to 18% longer. |
| Caching a row from 3,000 bytes of updates instead of 1,024; refreshing it every 6 KiB instead of 2. | No change; reads took 4% longer. |
| An `UpdateBuffer` of 512 runs, or of 32, instead of 128. | Records took 8% less, or up to 7% more. A read that flushes the buffer paid the difference. |
| Prefetching the end of each store's chains too. | Within the noise. |
| All reads of a partition at one replica. | Reads took 25% less, and records 12% more, since hot rows then fold on the write path. That is 9% of the rows' cost, for three frames a decision on three nodes. Not built. |

## Two loops on two cores

These are single runs on a quiet machine, after the first three changes, with three clusters side by side. Cores are those of all three nodes, of six.

| load factor; loops a node | late decisions | context age p50; p99.9, ms | replay | cores; of which loops |
| --- | --- | --- | --- | --- |
| 9; one | 7 | 41; 144 | 4.7x | 4.51; 2.57 |
| 10; one | 71,539 | 106; infinite | 1.3x | 5.06; 2.83 |
| 10; two | 8,361 | 80; infinite | 0.6x | 5.66; 3.37 |
| 10; two, again | 292 | 37; 438 | 1.4x | 5.35; 3.54 |
| 12; two | 3,714 | 49; infinite | 0.7x | 5.66; 3.83 |

Two loops answer more decisions in time, but their connections' loop and their smaller batches take the replays' CPU time. So at factor 10 the six cores are the limit too, and the default stays one loop.

With the JVM's default inlining limits, one loop at factor 10 had 5,876 late decisions and took 2.70 cores, while the compilers took 0.41 instead of 0.16. That is one run, and worth repeating.
On 21 cores, the same build held factor 33.4 in one run, with a context age p99.9 of 72 ms. It took 15.9 cores, against a target of 14: 9.6 for loops, 2.5 for replays and 2.0 for sealing.

## What stands in the way

A read in a node touches about 40 objects of its partition and its store, and a decoded row has 170 more. Each is evicted before its next use. [Prefetching them for a batch](batched-reads.md#what-failed) costs what it saves.
The next step is fewer lines: one index of a shard's keys, by store and key, whose slot leads to the chain, the cached row and the base's row. It must still drop a store's chains in constant time.
