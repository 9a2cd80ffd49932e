# A benchmark on day 35

## Problem

Every earlier figure came from rows of 4.7 records and minutes of history. On day 35 a node has 2.3 GiB of rows and 1.9 TB
of history. Backfill would need weeks to load that, and no test machine has the disk.

## Options

| design | cost for a node | why not |
| --- | --- | --- |
| Backfill through the write path | 66 billion records | Too slow and too large. |
| Each partition's own history, thinned until its rows just fill | About 840 million records, estimated | Half an hour of two cores, and replay's cost would be wrong. |
| One template partition, hard-linked into all | One partition | Its keys belong to other partitions, so the live load would meet only empty rows. |
| **The same, with its rows copied under each partition's live keys** | One partition, and 60 copies of its rows | Chosen. A replay rebuilds the template's keys, so the live load meets full rows only until the first promotion. |

Hard links within one partition would shrink the template further, but offsets and times are absolute in pages and filters.

## Checking without the events

The oracle cannot hold a billion events. A template key's events before any time are `floor(rate * time + phase)`, and
segments end at midnight, where a 30-day window starts. So the read-back knows every seeded key's exact count, and so does the
check of a rebuilt version. Keys whose values the oracle checks start empty. The check can fail: before the rows were copied
under the live keys, one run reported 78,264 lost counts.

## Figures

| step, on one two-core machine | measured on 12 machines |
| --- | --- |
| a template at 10% density: 135 million records, 83 segments, 1.7 GB | 135 to 184 s |
| formatting a node: 60 replicas, 2.2 GB of rows | 11 to 18 s |

With the in-memory row store, six partitions and a tenth of the default `memory_limit`, the three replays stopped at 89%,
99% and 88% after 10 s, and stayed there for the remaining 80 s. That is the failure which [bases on disk](row-store.md) remove.

The template has the mean partition's rate, so it cannot show the busiest merchant's lookups. `BusiestKeyBenchmark` does.
