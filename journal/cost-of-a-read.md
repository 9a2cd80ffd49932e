# The cost of a read and of a merge

## Problem

On 12 machines with day-35 rows, a node spent 0.12 core on 2,200 key reads a second, or 55 µs each, and about 0.07 on merges.
The goal was 20 µs a read, and no step of the event loop above 0.5 ms.

## Method

Two runs in turn on one virtual machine showed 0.063 core for the old code's reads and 0.084 for the new, and unchanged
methods differed as much. Each client prefers one node, so a node's share of the reads varies, and so does the host.

The designs therefore ran at the same time, as the three nodes of one cluster, each on two CPUs of an 8-core machine. The load
was `kestrel.yaml` on day 35, with no replay. A temporary histogram timed each read. It is one run, and the ranges are over
nine periods of 30 s. A node that gets fewer reads has colder caches, which overstates the gain.

| node | reads/s | mean, µs | p99, µs | p99.9, µs | merges, cores |
| --- | --- | --- | --- | --- | --- |
| a node for each update; 4 KiB pages; every merge decodes all rows | 1,153-2,271 | 56-82 | 278-409 | 425-983 | 0.084 |
| **nodes with free space; huge pages; most merges copy** | 821-2,404 | 49-60 | 245-311 | 393-655 | 0.023 |
| the same, and a read flushes the write buffer only for its own key | 1,469-2,713 | 45-56 | 229-294 | 360-655 | 0.022 |

At about 2,300 reads a second, the three took 56, 51 to 55 and 48 to 52 µs. **The goal is missed:** reads gained about a tenth.
The slowest took 3 to 14 ms in every design, probably because the thread was descheduled.

## Why a read stays slow

The event loop runs half a millisecond of other work between reads, so a read finds its code and its scratch objects cold.
Merely writing the answer of a decoded row takes 5 µs. The profile is flat:

| part of a read | µs |
| --- | --- |
| moving the buffered updates of all keys into their chains | 9 |
| finding the chain, the cached row and the block | 5 |
| adding updates to distinct counts | 8 |
| the rest of decoding the row and folding its updates | 20 |
| evaluating features and composing the answer | 7 |

## Each change

| change | gain by itself, from the profiles |
| --- | --- |
| Decode all rows hourly, for long windows | Nearly all of the merges' gain: 9.6 to 2.4 ms of CPU for each MB, in two separate runs. Neither lasted an hour. Rows then keep more unfolded updates, whose cost to reads was not measured. |
| Chain nodes with free space | Following a read's chain fell from 2.8 to 1 µs. |
| Huge pages, and addresses in place of a segment for each page | Appending to chains fell from 0.022 to 0.019 core. The two were not separated. |
| Cache a row only if its updates exceed a third of its size | Packing rows for the cache fell from 0.003 core to below the profile's resolution. |

## What failed

- **Flushing only for the read's own key** shortens the read, but the search of the buffer cost more than the larger flushes
  saved: 0.029 core for all appends, against 0.021. Commit ef8ae81 has it.
- **Caching every large row.** Most cards over 4 KiB are read once in several minutes. With the rows that a node reads from
  disk while it starts, the cache held 300 to 430 MB. Its 4,900 decoded rows were 830,000 objects for the collector to mark.
- **Touching a huge page from Java** would hold up a safepoint for the length of the fault. A worker calls `memset` instead.
- **Huge pages for the heap and the code** gained at most a tenth in a run of the same kind, and need a kernel setting.

## Next

A distinct count could answer from its packed form and the new values, without updating the sketch's maps. Reads of several
requests could be prepared together, so that their cache misses overlap.
