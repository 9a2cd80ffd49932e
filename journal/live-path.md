# The cost of a live event

## Problem

On 6 cores, `card-only.yaml` held 180,000 events/s, against a target of twice the peer's limit. At 240,000, two of four
runs had a send-to-visible time of 11 to 15 s while acknowledgments kept up, once with only 4.8 cores busy. A full id
table refused all writes for up to 2 minutes. Nothing had been profiled.

Figures marked "shared" are from 6 vCPUs of a 32-vCPU AMD EPYC (family 26) machine whose other vCPUs were busy, which about
doubles every CPU time. They are single runs. Profiles are from async-profiler 4.6, on one node. The alternated results are in the
[peer comparison](peer-comparison.md).

## Roofline

With three nodes, each stores and folds every event, and has 2 cores. So 360,000 events/s allows 5.6 µs an event and node,
and 720,000 allows 2.8 µs. The floor below is an estimate: 100 ns for a cache miss, of which 4 overlap, and 1 ns for a byte
that is parsed or encoded. The measured column is at 300,000 events/s on an idle machine (EPYC family 25).

| work for one event on one node | floor, ns | measured, ns |
| --- | --- | --- |
| event loop and stage threads | 750 | 2,990 |
| of it: the id (a hash and one miss) | 50 | about 400 |
| of it: projection | 50 | about 300 |
| of it: the row (two misses, and a fold every 24 updates) | 200 | about 1,300 |
| of it: 1/15 of a read | 150 | about 450 |
| of it: validation, copies, messages and ticks | 300 | about 550 |
| sealing | 250 | 890 |
| WAL thread | 50 | 130 |
| replay: 5 events, folded on one replica of three and copied | 400 | 1,040 |
| compiler, collector and the rest | 0 | 510 |
| total | 1,450 | 5,560 |

The rows marked "about" divide the first by its shares in other profiles. The floor would allow 1.4 million events/s.
The disk (about 110 MB/s for three replicas at 300,000) and the network are far from their limits.

`io.freshpipe.core.serving.view.LivePathBenchmark` (the cli module's test classes) runs the stages alone on one thread, with 100
records a batch. It gave 146 ns for projection, 459 for the row, 220 for reads and 765 for sealing (shared). In a node the
first three cost about twice that. Smaller batches, and a second version that is attached during much of each replay, explain
part of the difference.

## The fault

The event loop was saturated: it took 2.8 to 3.4 µs an event (shared), whatever the other cores did. One poll of the sockets
accepted any number of records, but `LiveScheduler` folded only 1,024 in a cycle, and 256 once the replicas were over 2 s
late. So the log kept up and the index fell ever further behind. This cause is from the profile and the code; the two
original runs were not repeated.

A second cause looks the same in a report. When the generator falls behind, its backlog survives collections, ZGC takes 1
to 4 of its cores, and it never recovers. Starting cold JVMs at the full rate was enough for that.

## Changes

| change | gain by itself |
| --- | --- |
| A seal sorts an array of longs, four key bytes at a time, instead of merging runs of 512 records. | Sealing fell from 1,600 to 900 ns an event (shared). |
| An id has 16 bytes instead of 24, and is evicted in place. Its slot is prefetched. | At most 32 bytes an id, from 48. The followers' share of the loop stayed at 8%: the misses are still most of it. |
| Shards of the id table resize at different loads. | Not measured. Under a steady load, all 1,920 shards of a node would otherwise grow at nearly the same time. |
| A cycle also folds as many records as were committed since the last. | With the loop 92% busy at 300,000 events/s, visibility was 892 ms at p99.9, 29 ms after the acknowledgments (shared). |
| With 512 records waiting, `StageThreads` advance replicas in parallel while the loop waits. | It moves 21 to 24% of the loop's work to another core, and saves no CPU. |
| The flush interval grows with the record rate: 10 ms at 200,000 a second, and at most 20. | At 200,000: 4.69 cores instead of 5.04, and a median acknowledgment of 39 ms instead of 23. Twice the interval gave 4.24 cores and 53 ms (shared). |
| The generator ramps up, sends decisions once a millisecond, and gives each checker only its own writes. | Together: 300,000 events/s on 3.5 cores and 380,000 on 5.0. Before, it failed at 240,000 on 4. |

Replay [is now folded once](replay-roofline.md), and admission [no longer reads a busy loop as a shortage of
CPUs](admission-control-law.md). Before that, the default policy gave replay 0.3x at these rates.

## Ids

An id must stay for 2 minutes, so memory limits the steady rate: 32 bytes × 125 s is 4 KB for each record a second.

- A slot keeps 76 bits of the identity's hash instead of 96. At Kestrel Pay's rates, the chance that any new event is taken
  for a duplicate is about one in a million a month. With 64 bits it would be one in 200.
- It keeps a 32-bit fingerprint of the event time, which only matters between records of one identity.
- Rejected without a run: 4-byte fingerprints of sealed ids, confirmed in history. Every resend would wait for the disk.
  Also a log of ids that only leaders index, which would add the indexing to a failover.

`RecentIdPacer` lets the ids of the last `t` seconds take half of the capacity plus `t / 126` of the other half. Any steady
rate that fits passes, and half of the highest such rate passes at all times. In `OverloadTest`, a writer far above the
limit has every batch accepted within 2.5 s, for 5 minutes. Events dated in the future keep their ids longer, and can still fill the table. A follower's catch-up counts as new ids.

The drill `full-id-table` offers about 5 times the rate that fits. With batches of 256 KiB, one partition had no
acknowledgment for 53 s. The client now halves a batch that an overloaded leader refused. The longest gap became 30 s,
which is the writes' timeout, and 250,000 of 1.9 million events were acknowledged instead of 227,000. So at such an overload
most events still expire in the client's queue, since each needs all of its keys' partitions.

The 30 s understates the stall: the partitions' offsets [later showed](fault-drills.md) gaps of 55 and 59 s. From reading the code, the likely cause is
that the pacer has one allowance for a node's leaders and followers, so the other nodes' leaders can use all of it. 18 of 60 partitions starved,
which is about one node's share. A separate allowance for each leader was not built.

## Latency at 9,000 events/s

Two runs each, alternated, on an 8-core machine with 3 nodes on 6 cores:

| flush interval; client linger | send-to-visible p50, ms | p99.9, ms | server cores |
| --- | --- | --- | --- |
| 2.5 ms; 3 ms | 8.7, 8.7 | 27.5, 146 | 2.13, 2.13 |
| 2.5 ms; 0.9 ms | 7.4, 7.8 | 20.5, 141 | 2.08, 2.21 |
| 0.8 ms; 0.9 ms (kept) | 4.3, 4.9 | 14.1, 18.9 | 2.41, 2.55 |

The two tails of over 100 ms are single stalls, which the intervals do not explain. Both intervals now grow with the node
count, and have their former values from 8 and 10 nodes on, so a large cluster's CPU is unchanged.

## What did not help

- **Huge pages and G1.** In the single-thread benchmark, huge pages for `malloc` changed nothing, and G1 with huge pages
  saved about 10% (shared). At 520,000 events/s G1 failed as ZGC did.
- **Separate machines for the generator.** On 8-core virtual machines with TLS, 300,000 events/s failed without a replay.
  A third of the generator machine's CPU time was in the kernel.

## A run past the resend window

Windows of 15 s end before any id expires. One run of 200 s at 200,000 events/s (shared) acknowledged every event, with a
send-to-visible p99.9 of 155 ms, a replay of 6.0x, 4.7 cores, and a peak of 3.8 GiB a node. 549 of 8 million decisions
were not fresh. Merging starts 3 minutes after a seal, so little of it is in any of these figures.

## What is left

All 6 cores are busy at about 380,000 events/s, and no item is above a quarter of the profile. The largest are cache misses on
rows (`prefetchRows`, and moving a row that has outgrown its slot), sealing, and folding each event into two versions.

Above the limit, a cluster does not degrade gradually. At 440,000 events/s (14% above a rate that passed), visibility
took 10 s, and replay stopped. At 380,000 with `static-rate`, and at 520,000, steps of the loop were long enough to start
elections. The generator was over a second late in most such runs, so its share is not known. No event was lost.

## Other workloads

One run each, 20 s, with 5x replays (shared):

| workload | context age p99.9, ms | not fresh | read p99, ms | ack p99.9, ms | slowest replay | cores | generator lateness p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel.yaml`, load factor 2 | 52 | 0 | 6.1 | 95 | 4.8x | 3.4 | 1.1 |
| `kestrel.yaml`, load factor 4 | 66 | 9 of 144,000 | 15.8 | 96 | 5.2x | 4.2 | 2.9 |
| `wide.yaml`, 300,000 events of history | 99 | 0 | 9.9 | 139 | 6.7x | 4.0 | 1.5 |
