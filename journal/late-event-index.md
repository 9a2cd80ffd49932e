# Late events and long histories

**Problem.** On day 35 the busiest merchant's partition has 26,600 segments, and took 6,700 of its 12,000 events a second.
One event in a hundred is up to a day late, so every section's time range reached a day back. A late event's duplicate
lookup read a filter page from each segment since the event: 116 on average. Loops over all segments also stopped the
event loop for 7 to 10 ms about once a second.

## Options for the index

| option | verdict |
| --- | --- |
| A larger cache, or more threads | The cost stays quadratic in the rate. Not built. |
| Two filters, divided at 125 s of lateness | Every backfilled record is late, so it fails for imports. Not built. |
| **Filters for ranges chosen from a sample of the event times** | Built. A range is divided if that cuts its records times its duration below 45%. Late events and parallel imports separate; evenly spread times do not. |
| One index across segments, as an LSM tree | The only design that bounds reads for history in random time order. It needs its own files, merges, truncation and repair, and such an import would still pay several random reads a row. Not built. |

A lookup still tests one small filter in memory for each segment since the event. That grows with the rate times the
lateness, but not with the length of history. Small filters have 18 bits an entry instead of 14, since 116 tests at 0.15%
would make a sixth of the lookups read a block index.

## Bookkeeping

- Coverage is a persistent treap with totals and time bounds in each node. A snapshot is its root, and pins no segment
  individually. Only a change of a file's health rebuilds it.
- Rewrites are planned over the newest 128 segments and one moving window of 128. A priority queue was the alternative, but
  the time at which a segment is due depends on the catalog. A sweep of 26,600 segments takes 8 minutes.
- A manifest caches the summaries. The directory listing still decides what exists, so the manifest needs no
  consistency with it.

`HistoryScalingTest` compares the memory that a lookup, a seal and a tick allocate with 500 and 25,000 segments.

## Measurements

`BusiestKeyBenchmark`: three nodes and 20 producers on one shared 32-core machine, at a load average of 20 to 100. The
counts are reliable, and the latencies are not. Its history has every late event of the last day, but a sixth of the
punctual ones. A run has about 1,400 lookups in 20 s.

| run | 26,600 segments: p50; p99; p99.9, ms | empty history | reads by lookups | lookup CPU, s (empty: 0.35) |
| --- | --- | --- | --- | --- |
| 1 | 8.0; 28; 52 | 5.8; 19; 29 | not counted | not counted |
| 2 | 6.0; 21; 36 | 4.0; 17; 32 | 1,371 | 1.19 |
| 3 | 7.7; 40; 145 | 5.6; 304; 472 | 1,352 | 1.11 |
| 4 | 4.2; 13; 38 | 3.6; 10; 17 | 1,284 | 0.87 |

Each run took 12,000 events a second, with one read a lookup. The median is 1.17 to 1.51 times that of empty history, so
**the target of 1.25 is not shown**. In the empty run 3, 4 of 240,000 results were not `ACCEPTED`; their status was not
recorded.

The previous code ran once, and was stopped after its warm-up: 47,348 of 180,000 events accepted in 125 s, and 1.5 million
reads by then. The busy disk made that worse than the 6,700 a second above.

The slowest acknowledgments (p99.9) after all three nodes start show the load of history:

| start | seconds |
| --- | --- |
| no manifest, footers read by one task | 10.4, 11.5 |
| no manifest, footers read in parallel | 8.3, 4.0 |
| with the manifest | 1.0, 2.1, 0.6 |

**A wrong guess.** We first blamed the 10 s on cold filters, and made their first load recovery work on four tasks. The
next run took 11.5 s: writes were waiting for the footers. That change stayed, and its own gain is unmeasured.

## Cached filters

The seconds after a first start had a simple cause: a node without views reported ready while it was still reading footers. It now
waits for them, and reads them directly. It is ready after 5 to 9 s, against 3 to 4 with empty history.

A lookup's visit to a segment passed through its summary and the cache's locked hash map. A segment now refers to its cached
filters, and one that covers the event's time decides alone. We expected a third of the CPU time, and got 1.1 s instead of 1.4, in
single runs on a busy machine. A profile showed why: opening and reading the one file costs as much as all visits.

The cache may now take a sixteenth of the heap, which holds a day of filters at 48,000 events a second.

These runs of fcaa33a alternated on an otherwise idle 8-core machine. Times are p50; p99; p99.9 in ms.

| events a second | day 35 | empty history | ratios | day 35: p99.9 of the first 15 s |
| --- | --- | --- | --- | --- |
| 12,000 | 5.6; 12.9; 16.9 | 4.7; 10.0; 13.8 | 1.20; **1.29**; 1.22 | 210 |
| 12,000 | 4.6; 9.3; 12.1 | 4.3; 8.2; 12.6 | 1.07; 1.14; 0.96 | 193 |
| 12,000 | 5.1; 12.4; 16.8 | 4.0; 7.9; 12.6 | **1.27; 1.56; 1.33** | 498 |
| 48,000 | 10.3; 33.5; 49.4 | 9.1; 21.0; 28.7 | 1.13; **1.60; 1.72** | **4,329** |

Every event was acknowledged. **The ratio of 1.25 is not met in every run.** We suspected the day of segments that expires at the
start. But with a longer retention, three more runs had the same times, and median ratios of 1.08, 0.70 and 1.32. The known
difference that remains is a disk read for each lookup, which holds back its producer's write; empty history needs none.

## Left

- History imported in random time order still costs a read for each overlapping segment.
- A node is ready before it has loaded its recent ids and filters. After all three were killed, acknowledgments took up to 1 s at
  12,000 events a second, and 4 s at 48,000.
- A lookup opens its file each time.
- The first start after the upgrade has no manifest. With 106,400 segments it took 37 s.
