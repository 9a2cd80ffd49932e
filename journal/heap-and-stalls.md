# Stalls of the event loop: heap growth and concurrent seals

## Problem

On a quiet 32-core host, `kestrel.yaml` had a context age of 46 ms at p99.9. On 8-core virtual
machines the same run had acknowledgment gaps of 200-3,200 ms and hundreds of late decisions, about
35 s after each start. All figures below are single 20-25 s runs of 3 nodes on 6 cores, with 600,000
events of history; the four machines differed by up to 2x.

## Wrong guesses

| guess | check | result |
| --- | --- | --- |
| fsync beside bulk writes, or discards | a bare `fdatasync` loop beside a paced writer | at most 6 ms |
| the WAL waiting for its next file | a stall monitor on the WAL writer | it never fired |
| safepoints or deoptimization | `-Xlog:safepoint,deoptimization` | at most 30 ms |
| dropping a version frees 60 partitions' rows on the loop | moved to a worker | no change in the gap (290-410 ms); kept, as it costs 2 ms a partition |
| heap growth alone | a 3 GiB heap, touched at start | the gap stayed (490 ms) |

The stall monitor, which now logs the stack of any step over 100 ms, showed ordinary write-path frames:
the loop was not blocked, but short of CPU and memory.

## Causes

1. **Concurrent seals.** When unsealed entries passed a third of their limit, half of all partitions
   began to seal at once, interleaved slice by slice. That took both workers and 300 MB of heap. With one
   seal at a time (two when behind), the longest acknowledgment gap fell from 290-410 ms to 50-76 ms,
   and late decisions from 307-455 to 0, on the three quiet machines.
2. **First touch of memory.** A new page costs about 10 µs on these machines (2 GiB in 5-6.7 s). ZGC
   fills the whole maximum heap before it collects, so the loop spent 8% of its time committing pages, with
   single waits of up to 137 ms. The heap now starts at 1,280 MiB, touched, and its soft limit follows
   twice the live size. Peak RSS fell from 3.0-3.4 GB to 1.7 GB. A fixed soft limit of 768 MiB made the
   collector run continuously once the live size came near it.

3. **Overshoot of the soft limit.** With the limit equal to the touched size, allocation during a cycle still committed
   memory: single callbacks of 120-230 ms, three in ten node-minutes. The heap now starts at 1,536 MiB, with the limit at 80% of it.
   When the live size makes the limit rise, the new pages are again touched by whichever thread allocates. Setting `-Xms` to the
   maximum avoids that, at about 2.5 s of start-up for each GiB.

## Collector

| collector | context age p99.9, ms | server cores |
| --- | --- | --- |
| ZGC | 53; 51 with huge pages for malloc | 3.4; 3.3 |
| G1, 5 ms goal, huge pages | 47; 40 with huge pages for malloc | 3.2; 2.7 |

G1 was slightly cheaper, since ZGC's shared-memory heap gets no huge pages here. But G1 touches new
regions inside a pause, and one expansion stopped a node for 2.2 s and caused 112 elections. ZGC stays.
`FRESHPIPE_NODE_JAVA_OPTIONS` can select G1 where the heap is fixed and fully touched.

## Smaller changes, not measured alone

- The row sweep visited 29,000 rows a second whatever their number, 9% of the loop's profile. A pass now
  takes ten minutes.
- The pause after a flush rose from 0.5 to 1.25 ms a frame, and the client's linger from 0.5 to 1 ms a
  node. Together with the heap change, server CPU fell from 3.5-4.8 to 3.2-4.1 cores, and median
  acknowledgment latency rose from about 9 to 13 ms.

## Day 35: growth is touched ahead

With full rows and replays, the soft limit rose from 1,134 to 2,146 MB, and each rise stalled the event loop for 100 to 150 ms.
Touching the first 1,536 MiB also delayed every start by 3 s.

| option | result |
| --- | --- |
| A fixed heap, all touched at start | No growth stalls. A start takes 2 to 3 s more for each GiB, so a minute at the largest heap. Huge pages do not help, since the hypervisor supplies small ones. |
| Allocate ballast arrays before raising the limit | Not built. ZGC gives the ballast the touched free pages first, and the event loop would get new ones. |
| **Read ZGC's backing file ahead of the committed size** | Chosen. A read allocates the page, and cannot change the heap. The loop then only maps it. |

The heap now starts empty, and its maximum is 30% of the machine, so that it fits in 6.5 GiB beside a full row cache. A first
version kept a soft limit of 1,280 MiB from the start. A restart's garbage then cost 4 to 5 CPU seconds of page touches before
the node was ready. With 512 MiB that is under 1 s, since collecting is cheaper than touching. The file's name is an internal
of the JDK, so `HeapGrowthTest` checks it.

`ZTenuringThreshold=1` stops young collections from marking the log's tail and cached rows again and again. They now take 0.1
to 0.3 s, and the collector under 0.03 core instead of 0.04 to 0.07. Log entries were packed in the same period, so that gain is shared.

The collectors were compared again on three 2-core machines, with day-35 rows and uncapped replays. Each row is one run of 90 s
after 70 s of warm-up. A read time is the highest of a 100 ms interval. Only rows of one pair are comparable, and the second
pair's builds are 7 minutes apart.

| collector | event loop, cores | pauses | read p50; p99, ms | replayed events a second |
| --- | --- | --- | --- | --- |
| generational Shenandoah, huge pages | 0.45-0.51 | at most 7 ms | 18; 33 | 7.0 million |
| ZGC | 0.49 | at most 15 ms | 16; 27 | 7.6 million |
| G1, 5 ms goal, fixed heap, huge pages | 0.42-0.44 | 12 ms each second, at most 55 | 11; 24 | 21 million |
| ZGC | 0.38-0.43 | at most 6 ms | 9; 20 | 24 million |

**A wrong guess.** G1 first seemed to save a fifth of the loop, but that run also had a newer build and the inlining limits. With
a growing heap, it paused for 0.8 to 1.4 s. ZGC stays. It gets huge pages only if the host sets `shmem_enabled`, so none are requested.
