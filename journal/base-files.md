# Base files and update chains

## Problem

Rows had to fit in `memory_limit`. On day 35 the active versions took 56% of it, so a card replay needed 98%, paused at
85% and never ended. Rows could also stop the log, although only the log cannot be recomputed: one long string, one
placeholder key or one inactive version refused every write or ended the nodes.

## Design

An immutable base file, sorted by key, replaces the checkpoint. Updates go to per-key chains, and a merge writes the next
base. [The manual](../docs/rows.md) has the sizing and limits. Three choices made it small:

- **Cached rows are only a cache.** The first plan stopped chaining a busy key, and wrote its mutable row into the base.
  That needs a snapshot of a row that the event loop is changing. Here every update is chained, and a merge reads only
  immutable data. Busy keys are folded twice, and the byte trigger keeps their chains short.
- **A replay needs no hash table.** Segments are sorted by key too, so each pass is a merge of the base with 16 sections.
  Intermediate bases stay in memory if they fit, and go to disk otherwise. Key ranges would have read history once for each range.
- **Replicas that feed index nodes run the ordinary lifecycle.** Their separate exporter went. The price is that they
  project and merge continuously. That cost was not measured.

## Update designs

`UpdateDesignBenchmark` runs ten minutes of one node's card traffic: 60 copies of a partition with 20,000 full rows (25 MB),
5.4 million Zipf-distributed updates in batches of two, and 450,000 reads. All designs gave the same checksum of answers.
Each ran three times, alternating with mutable rows. The machine had 32 cores and a load average of 50 to 100. Updates and
bases are in thread CPU time, but reads are in elapsed time, and vary twofold.

| design | update, µs | read mean, µs | read p99, µs | new bases, s | MiB |
| --- | --- | --- | --- | --- | --- |
| mutable rows over the base (9 runs) | 3.5-5.6 | 13-27 | 46-91 | 15-21 | 1,826 |
| chains; cached rows updated at once | 3.9-4.2 | 19-27 | 107-152 | 19-21 | 2,079 |
| chains; cached rows updated when used | 0.78-0.85 | 23-44 | 94-186 | 18-19 | 2,076 |
| **the same, with a 2 KiB write buffer** | 0.05-0.06 | 38-77 | 146-358 | 23-26 | 2,076 |
| RocksDB 11.8.1 | 4.1-4.4 | 123-201 | 1,531-2,752 | 14-18 | 2,043 and memtables |

With 12 updates for each read, the event loop spends 57-84 µs with mutable rows, 66-77 with eager chains, 32-55 with lazy
ones and 39-78 with the buffer. Mutable rows would also have to encode their bases on the event loop, or copy on write.
So chains won, at the price of slower reads.

- **Wrong guess: chains alone make updates cheap.** They cost as much as mutable rows. Most updates belong to the few
  cached rows, and each paid for the cache misses of opening its row. Applying them in batches gave the gain.
- **The buffer's own gain is within the noise here.** It moves the insertion into chains to the next read. It stayed
  because rows that are not read then insert about 50 updates at a time, with overlapping cache misses. That case was not timed.
- **RocksDB** was a throwaway adapter: no WAL, no compression, a 2 GiB block cache, the append merge operator, and a folded
  row written back by any read that found over 1 KiB of updates. Its "new bases" figure is the CPU time of all other threads. It
  wrote 2.9 GB where the bases take 1.5, and removed no expired data. It was not tuned further.

## Results on real nodes

One run each, with three nodes on that machine.

| run | result |
| --- | --- |
| 60 full partitions (2.1 GiB of bases a node) at the full rate; one node killed with 5 minutes of chains, and restarted on two CPUs | Ready after 23.7 s, with 2% of its bases resident. All were resident after 44 s. No violation. A restart with 10 minutes of chains was not run. |
| 6 full partitions, `memory_limit` 64 MiB, a tenth of the rate, 4% history density, uncapped replays | 24 versions promoted in 90 s. No refused write and no violation. 1 of 16,208 decisions was not fresh. |
| Upgrade from `42ce57c`, with a key of 750,000 events | Both checkpoints became bases at their offsets, and 401 keys had equal answers. |
| `memory` drill: 327 MiB of rows in 64 MiB, at the full rate | No refused write and no violation, but 6% of decisions were late. The replays outlasted the load, so the growth phase had none. |

## Failures

- **The first `memory` drill collapsed.** With thousands of small stores, merges fell behind. Chains were discarded, rebuilt
  at once as recovery, and discarded again, 17,000 times. Every finished task also scanned all stores on the event loop. Half
  of the decisions were not fresh, and 103 writes were refused. Now rebuilds wait for room, tasks come from queues that
  housekeeping fills, and at least two merges run. The next run had no discard. The three changes were not measured apart.
- **Encoded size says little about decoded size.** 50,000 equal buckets take under 4 KiB, and 800 KB decoded. A rule on
  encoded bytes decoded such a row for every read.
- **A sink for each slice lost its key** when a capped fold paused inside a row. The unit tests passed, and the simulator
  found wrong counts in 9 of 100 seeds.
- **The oversized marker was at first not written to the base,** so a restart would have served a row with lost events.

## Left open

- Write amplification grows with the rows' size over `memory_limit`, since a merge rewrites a whole base. If active rows
  get updates faster than merges can absorb them, some replicas stop answering. Delta files would lift that limit.
- Eviction takes the largest active base, not the least read.
- The row limit follows the heap size, and is checked at intervals. Near the limit, one replica may refuse a key that another answers.
