# The CPU time of history

**Problem.** The sealing threads took 0.11 core of a node on day 35, at 21,500 records a second. A profile showed that 0.046 was
seals; those threads also merge rows. It missed the larger part: segment merges start after 11 minutes, and in the steady
state they rewrote each record twice, at 3 µs against a seal's 1.4.

## Results

One 2-core machine of four under `kestrel.yaml` with TLS, in cores. Each figure is one 60 s profile.

| work | before | after |
| --- | --- | --- |
| seals | 0.046 | 0.027 |
| scrubbing | 0.0042 | 0.0014 |
| planning rewrites, on the event loop | 0.0036 | 0.0012 |

`SealBenchmark` runs 6.4 hours of one partition on one thread. These are its last rounds in three alternating runs, in ns a record:

| work | before | after |
| --- | --- | --- |
| seals | 1,340; 1,363; 1,384 | 1,219; 1,179; 1,215 |
| merges, and one scrub a minute | 3,139; 3,109; 3,308 | 1,440; 1,352; 1,531 |

Together that is 0.098 core against 0.057: **58%, not half.** The size stays at 27.8 bytes a record, and the format is unchanged.

## Changes

Except for the first, the gains come from profiles of a busy machine, in ns a record and encoding.

| change | gain |
| --- | --- |
| One merge of 64 seals instead of two levels of 8. A segment of over half the maximum is final. | One rewrite of two. |
| A short string is copied and compared as one or two longs. Repeats are removed without a copy if there are none. | About 100. |
| A hash table instead of a linear search for dictionaries. | 60. |
| Hexadecimal digits are packed by position instead of by string. | 15, and 35 for decoding. |
| A merge opens each input once instead of once a section, and all its writes are aligned for direct I/O. | About 100. |
| Scrubbing reads directly. | Three quarters of its time. |
| Rewrites are planned after a change, and else every 10 s instead of every 2 s. | See above. |

The node gains more than the benchmark, whose entries lie in order. In the node, almost half of a seal was cache misses on
scattered log entries. We first prefetched those in groups of 64. [Packed log pages](cost-of-a-flush.md) then removed the misses
and made each access a copy, so the prefetch became a cost and was deleted.

## Trade-offs

- A partition has up to 64 small segments instead of 14. A late event visits more of them, so
  [a visit was made cheaper](late-event-index.md#cached-filters). Backfilled segments still merge from 8 on, since a lookup
  cannot skip them by time.
- A mean partition first merges after 67 minutes, so **a 15-minute benchmark no longer includes segment merges.** Add 0.03 core.
- Concatenating segments needs no decoding, but a replay needs large runs in key order. Not built.

## Effect on the WAL

A probe beside each node wrote and synced 8 KiB every 40 ms, as the WAL does, for 9 minutes on ext4. Its median was 0.5 to 1.2 ms,
and its slowest sync 23 ms. That included seals, merges of rows, and history copies at up to 157 MB/s. On an idle machine the
slowest took 4 ms. So bulk writes, which sync every MiB, do not stall the WAL of a node with its own disk. Four clusters on one
disk, which had acknowledgments of 9.9 s, were not measured again.
