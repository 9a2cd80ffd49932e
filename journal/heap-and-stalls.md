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
