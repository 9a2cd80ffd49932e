# 100 two-core machines

## Problem

The first run of the full load on 100 two-core machines broke no promise, but 36 of 54 million decisions were late at 98% CPU,
the median acknowledgment took 373 ms, and the 5x replays reached 1.3x. With 4-core machines, replay was still 1.2x, and event
loops stalled for 100-150 ms about once a minute.

**Conditions.** All machines are virtual, on shared hosts. Their traffic passes a user-space tunnel, which runs on the machine's own
cores at a higher weight. Unless a row says otherwise, it is **one run** of 40-60 s, and two runs of one build differed by up to 2x
in their tails. Trust counts and CPU figures, and only large differences in latency.

## A model of one node

Twelve machines with 20 producers at a 20 ms linger and 80 decision clients give each node the connections and frames of the 100-node
run, except for the hot key. At fb65eb3, such a node's two cores were used as follows.

| use | cores |
| --- | --- |
| event loop; it also waits 0.25 s a second in the run queue | 0.59 |
| sealing; JIT compiler; WAL writer; collector; replay | 0.09; 0.06; 0.05; 0.05; 0.01 |
| tunnel, its kernel workers and interrupts, for 7,200 packets a second | 0.58 |
| stolen by the host; idle | 0.05; 0.50 |

A third of the loop is the processor and index, 12% sends, and 10% each peer frames and ticks. TLS is 3%. The rest of the profile is flat:
the loop is switched out 3,300 times a second, mostly by the tunnel after a send, and trivial methods take 0.5 µs on cold caches.
Running and waiting, **the loop is 85% busy on a machine with idle CPU time**, and a trace shows busy periods of 200 ms. Of a node's
7,200 packets, about 3,400 are reads and answers, 1,800 writes and answers, 1,200 peer frames and 800 bare TCP acknowledgments. The reads'
share is fixed: a client sends a node 22 a second, so there is nothing to batch.

## Changes

Each row adds to the rows above it. Times are in ms. The background work differs between rows, since replay was starved in the first ones.

| change | not fresh, per million | read p99 | acknowledgment p50; p99 | note |
| --- | --- | --- | --- | --- |
| none | 1,571 | 37 | 61; 194 | |
| A flush syncs before it sends, and a partition's writes share its entry | 2,194, 1,580 | 39, 35 | 53, 46; 219, 165 | Context age p50 fell from 39 to 29-32, and the collector from 0.05 to 0.03 core. |
| A live cycle ends after 0.4 ms, and answers leave before it | 344 | 29 | 52; 225 | |
| A producer's frame leaves with the answer to its last one | 118 | 27 | 42; 151 | 5% fewer packets. Background threads were at nice 10 here and in the next row. |
| The flush interval no longer grows with the loop's lateness | 28 | 25 | 37; 100 | 677 frames a second instead of 636. |
| Replay gets its CPU time: 4.1x | 114 | 27 | 47; 247 | |
| The process has nine times the CPU weight | 0 | 23 | 39; 144 | The loop's wait fell from 0.34 to 0.22. |
| Requests carry the client's TCP acknowledgments | 0 | 19 | 37; 131 | 7% fewer packets into a node, 9% fewer out of a generator. |

- **Sync, then send.** A follower stored an entry in one flush and reported it in the next. Frames now wait up to 4 ms for their flush's sync, so
  a commit takes one flush on each side. A second batch that is not durable shows a slow disk, and then they do not wait.
- **Shared entries.** With 20 producers a write has 1.2 records, so a node took 18,000 log entries a second, each on the heap until its seal.
  This and the previous change were not measured apart, and they saved far less of the loop's time than expected: 0.53-0.57 core against 0.59.
- **Frames timed by answers.** A partition has one batch in flight. When a commit took just over the linger, the partition missed a frame and waited
  a whole linger more. Lingers under 10 ms, and so small clusters, are unchanged.
- **CPU weight** is `CPUWeight=1000` in the systemd unit. The runs set the equivalent, nice -10 on the process's autogroup.

## Why replay was 1.2x

1. **The rate cap was divided by partition count.** The hot merchant's replicas hold 9% of that view's events, and got 1% of the cap each. Every
   other node finished and waited at "98%"; in a 130 s trial the merchant view never finished. Small clusters hide this, since every node holds a
   large share anyway. The metadata leader's heartbeat now carries each replay's total, and a node's share follows its input.
2. **Admission took the tunnel's delay for replay's.** The loop was over the 2.5 ms ceiling with no replay at all, so the allowance stayed at its
   minimum, and four fifths of that were charged for run-queue wait. [The control law](admission-control-law.md) has the fix.

## The stalls

Nine of nine stalls fell inside ZGC cycles, which cover 6% of the time. Safepoints were under 17 ms. There were two kinds:

- **One callback of 120-230 ms,** at an array allocation. A cycle starts at 92% of the soft limit, which equalled the touched heap, so allocation
  overshot it, and the loop had to commit memory; the duration fits one 32 MiB medium page. Four runs with a fixed, touched heap had no callback over 34 ms.
  The soft limit now starts at 80% of the initial heap, which is 1.5 GiB. A heap that has to grow still stalls: see [heap and stalls](heap-and-stalls.md).
- **A saturated loop,** when the collector takes the machine's spare CPU time for a second. The slices and the CPU weight address this.

## What did not help

One 100-node run gave each ninth of the nodes another setting. Each is compared with the same machines in the previous run, as the median ratio.

| setting | time in ticks over 15 ms late | loop's wait | loop's CPU |
| --- | --- | --- | --- |
| unchanged: compiler, collector and sealing at nice 10 | 1.06 | 0.98 | 0.99 |
| those threads at normal priority | 0.91 | 1.08 | 0.98 |
| those threads at `SCHED_IDLE` | 1.46 | 0.94 | 1.02 |
| loop pinned to one core | 0.85 | 0.94 | 1.03 |
| the same, and all other threads to the other | 1.50 | 0.78 | 1.01 |
| huge pages for `malloc` | 0.89 | 1.01 | 1.01 |
| generational Shenandoah, huge pages | 1.90 | 1.10 | 0.95 |
| fixed 2.5 GiB heap, tenuring threshold 1 | 0.86 | 1.02 | 1.00 |
| **process at nice -10** | **0.60** | **0.72** | 1.07 |

On 12 nodes, lower priorities for the JVM's threads had seemed to halve the tails; that was noise. G1 saved 0.1 core there, but paused for
16 ms at the median and 90 ms at most. A 14 ms flush interval saved 40% of the peer frames but only 2% of the packets, and doubled the
acknowledgment p99.

## The 15-minute run

Commit 619f7d2, TLS, 100 two-core nodes, and 20 eight-core generators with one producer and four decision clients each. The nodes had the CPU
weight and `-Xms2500m -Xmx2500m`. The machines were the 100 of 105 and the 20 of 24 with the least steal time. History was 50 million events
(0.006% of real density). The cap was `--replay-rate 6`, since the end of each replay counts against the rate. One node was killed, one paused
and one cut off from its peers, for 30 s each. Unlike in the first run, all generators read the hot merchant, and only generator 0 checks those answers.

![The slowest requests and the decisions not fresh in each second](../docs/images/hundred-nodes.png)

| figure | first run | now | target |
| --- | --- | --- | --- |
| violations; answers checked | 0; 243 million | 0; 233 million | 0 |
| events acknowledged; refused | 270 million; 0 | 270 million; 0 | |
| decisions not fresh, of 54.0 million | 36.0 million | 790,663: 789,298 late, 1,365 unavailable | 0 |
| context age p50; p99.9, ms | infinite | 44; infinite | p99.9 100 |
| read p50; p99; p99.9, ms | | 11; 56; 139 | p99 5 above the round trip |
| ICMP echo during the run, p50; p99; p99.9, ms | | 4.3; 36; 59 | |
| acknowledgment p50; p99; p99.9, ms | 373; ; 4,571 | 102; 337; 4,309 | p99.9 100 |
| slowest acknowledgment at the kill; pause; cut-off, ms | | 789; 561; 630 | 1,000 |
| replay of card; device; merchant view, times live | 1.3 at worst | 5.19; 5.58; 4.97 | 5 |
| restart to ready, s | | 32.5 | 30 |
| event loop stalls over 100 ms, for each node and minute | about 1 | 0.02 | |

**The latency targets are missed.** Before any fault, 1.25% of decisions were late.

- **The network alone misses the read targets.** The kernel's own echo had a p99 of 36 ms, 0.2% of echoes took over 50 ms, and a decision waits for three
  round trips. A generator's tunnel carried 33,000 packets a second. Its late share follows its echo time: 0.3-0.6% at the four generators with an echo
  p90 under 11 ms, and 5.5% at the worst two. In the trial, the fifth of the nodes with the most steal time had 4.5 times the late ticks of the fifth with the least.
- **Acknowledgments** are measured for a millisecond's 15 events together, so each is the slowest of about 36 partitions, after a linger of up to 20 ms and
  often a batch in flight. Only several batches in flight for each partition would remove that wait. It was not built.
- **Unexplained:** 9 s after the paused node resumed, most producers had writes that waited about 4.4 s, and no election was logged. The return of leadership
  to that node is the suspect. The same pause on 11 nodes had no gap over 514 ms.
- The 7.8 s peak at 575 s is generator 0's alone. Its heap outgrew the touched 8 GiB then, and it sent requests up to 4.3 s late.

## Cost for each node

Separate two-core machines at the per-node load, for 60 s after 70 s of warm-up, with the CPU weight and a cap of 6x. Rows marked * are from a build
15 minutes before 619f7d2, with the default heap and timing probes. Times are in ms, and CPU is in cores.

| nodes | process CPU | idle CPU | packets in; out | peer frames | not fresh | context age p50; p99.9 | read p99 | acknowledgment p50; p99.9 | replay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3* | 0.93 | 0.51 | 2,396; 2,206 | 619 | 0 of 108,000 | 16; 96 | 13 | 29; 172 | 6.2 |
| 12* | 0.86 | 0.62 | 3,007; 2,626 | 699 | 0 of 432,000 | 23; 267 | 21 | 56; 468 | 5.1 |
| 12 | 0.89 | 0.64 | 2,984; 2,596 | 715 | 557 of 432,000 | 24; infinite | 23 | 47; 195 | 5.9 |
| 30 | 0.91 | 0.52 | 3,353; 2,933 | 689 | 1,360 of 1,080,000 | 27; infinite | 29 | 62; 322 | 5.7 |
| 100, 15 minutes | 0.86 | 0.43 | 4,391; 3,739 | 640 | 1.5% | 44; infinite | 56 | 102; 4,309 | 5.0 |

The process's cost is flat. Packets grow, because fewer of a decision's keys share a node and more connections are idle. In the second 12-node run and the
30-node run, the generators themselves were up to 118 and 127 ms late.

## The fewest nodes for the load of 12

The load is 36,000 events/s and 7,200 decisions/s, set by `--load-factor`, which leaves each node 400,000 cards. The 3- and 4-node runs had the machines with the most steal time.

| nodes | process CPU | idle CPU | not fresh, of 432,000 | context age p99.9 | read p99 | acknowledgment p99.9 | replay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8* | 0.99 | 0.38 | 2 | 112 | 25 | 186 | 5.7 |
| 6*; 6 | 1.05; 1.12 | 0.43; 0.28 | 1; 1 | 170; 121 | 24; 25 | 303; 199 | 5.3; 5.6 |
| 5 | 1.17 | 0.28 | 262 | 188 | 27 | 352 | 5.6 |
| 4 | 1.14 | 0.27 | 4,022 | infinite | 49 | 337 | 5.2 |
| 3 | 1.20 | 0.24 | 14,877 | infinite | 78 | 362 | 5.2 |

**Six nodes** do as well as twelve. Three still acknowledge every event and replay at 5x, but 3.4% of decisions are late. The limit is the event loop's
share of two cores: it runs or waits 85% of the time, and beyond that it batches more, which costs latency and not throughput. Four times the events take
only 30% more CPU, since messages and wake-ups are most of the cost. None of these sizes meets the read or acknowledgment target on this network.
