# The cost of applying a record and reading a key

## Problem

At four times the nominal load, a review found half of the event loop in reads, projection, chains and inactive groups. The goals were 13 µs
for a read, from about 45, and 0.6 µs for a record, from 3.7. **Both are missed.**

## Method

The development host was overloaded, and equal code differed by 1.7 times between two of its CPUs. `LivePathBenchmark` therefore ran two builds
at once on one CPU, and compared their CPU time. Profiles are single runs at factor 4 on that host, in thousandths of a core on one node.

## Each change

| change | gain by itself |
| --- | --- |
| One projector for each thread and group; one bit for each input (`RecordProjector`); no stream for each record's failure count | Projection fell from 75 to 43. The three were not separated. |
| One `UpdateBuffer` for a loop, which a read flushes only for its own key | Appends fell from 69 to 61. |
| There, addresses are computed in one loop and loaded in the next | 12% of a record in the benchmark. It is part of the row above. |
| The processor takes inactive groups whose cost has a small static bound | Deferred work fell from 62 to 6. Projection and appends, about 37 of that, only moved. |
| `RowLocator`, a hash table of a base's rows, built once the base is read often | Finding and copying a row fell from 34 to about 13. Building costs a worker 7, with a promotion every few seconds. |
| `ReadPlan`, which caches a view's lookups and fingerprint | About 10. |
| Base and chain updates folded together; faster sums of buckets, and packed searches | 5% of a read in the benchmark. |
| A merge sorts keys as numbers, and prefetches chains | 9% for short chains, and 27% for long ones. |

Reads fell from 265 to 197 in all, or from 37 to 27 µs for each key that a decision asks for. About 8 of that came from another change, to the clock check.
A record takes 1.0 to 1.3 µs in the benchmark. On day-35 rows at factor 2, a read fell from 51 to 41 µs, and a record from 2.4 to 1.9.
That is one run of each, and the builds differ in other changes too.

Three alternated runs on a quiet 32-core machine, with three nodes on six cores. The builds differ only in these changes.

| load | figure | without | with |
| --- | --- | --- | --- |
| factor 1 | cores of all nodes; read p99, ms | 2.23-2.31; 3.6-4.0 | 2.19-2.40; 3.6-4.2 |
| factor 5 | cores; replay | 4.32-4.45; 5.2-5.4x | 4.01-4.50; 5.2-5.3x |
| | read p50; p99, ms | 1.6-1.8; 11.8-14.0 | 1.0-1.6; 7.2-11.9 |
| | context age p99.9, ms | 107-153 | 76-101 |
| `hot-key.yaml` | cores; read p99, ms | 2.21-2.36; 3.9-4.3 | 2.00-2.35; 3.5-3.8 |

Every decision was fresh. **CPU time did not fall measurably.** The guess is that a loop with spare time polls more often, and makes smaller batches.
The busiest key met its target without `RepeatedRead`, which evaluates it once for each millisecond and offset.

## The roofline

A read has about six dependent cache misses, or 3 µs. It must fold the 12 updates that its key has had since its last read on that node, at 0.3 µs each, and evaluation
takes 3 µs. With the request and its answer, that is 13 µs. The rest is mostly refolding: a packed row keeps up to a third of its size as updates, since repacking
it takes 30 to 60 µs. By the profile, the two costs are near their balance.

## What failed

- **Keeping often-read rows decoded on the heap** gained 7% of a read, and 11% if every cached row over 700 bytes was decoded. A decoded row is over 100 objects, whose misses replace
  the refolding, and which the collector must mark. A flat, mutable row would avoid both, but needs a second implementation of every function.
- **Prefetching the next three steps of the block search** gained nothing.
- **Default inlining limits** gained 5%. A heap on huge pages gained 20%, but needs another collector or a kernel setting.
- **The first static bound admitted no group,** since it took each use of a number for a scan of a string.

Two designs were not built. Inactive groups in large, delayed batches would read cold log entries, and a promotion would find them behind.
Prefetching across the reads of a poll could hide about an eighth of a read.

## Promotions

Samples from 0.3 s before to 1.5 s after eight later promotions were compared with the rest of one run at factor 1.

| work | otherwise | near a promotion |
| --- | --- | --- |
| the control plane on the event loop, in cold code | 16 | 32 |
| the first-tier compiler | 22 | 41 |
| writing the metadata cache | 0 | 10 |
| deleting the dropped bases, with a directory sync for each | 0 | 13 |

So no single cause was found, and rows are not one. Deoptimization matters only at a process's first promotion: 83 traps in three seconds, against 4 at the second.
Expression classes are shared between versions, and stay compiled. Deletions are now spread over 20 housekeepings, and a cheap group changes no code path when it is promoted.
Neither had a measurable effect: on the quiet machine, read p99.9 at factor 1 was 6.7 to 6.9 ms with and without them, and the slowest read took 10 to 14 ms.
