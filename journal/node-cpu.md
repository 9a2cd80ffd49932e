# Where a node's CPU time goes

**The target of half of 0.2.0's CPU time is missed, and so is HTTP's 1.3x. Factor 5 is held only [once the JIT compiler is quiet](#the-release-against-the-roofline).** Nothing below was kept.

These are thousandths of a core for one node of 5423d32d at factor 1, from one run on a Xeon whose nodes take 0.62 core.

| threads | time | largest parts |
| --- | --- | --- |
| event loop | 297 | sockets and Netty 75; reads 69; folds 33; writes 29; Raft 38; housekeeping, replays and reports 25 |
| replay and its copies | 91 | the log's tail and its merge 44, which a real history would make negligible |
| JIT compilers | 81 | about 440 C2 compilations in 20 s, of which an eighth are repeats |
| sealing | 49 | seals 31; followers' ids 8; deleting bases 5 |
| WAL | 31 | kernel 19 |
| control loop | 27 | 235 wake-ups a second |
| collector | 17 | |
| others | 22 | |

The kernel is 99 of the 615, with 3,750 context switches a second. No method has 2%.

| tried, in single runs whose host's speed varied by a fifth | result |
| --- | --- |
| Generational Shenandoah; G1; the serial collector | 0.73; 0.60; 0.61 core, each with a higher read p99 |
| C2 thresholds at a fifth; at six times | C2 took 99; 73, against 65 to 70 |
| Default inlining limits | C2 took 127 |
| Trap limits of 0 | C2 took 45, on the fastest host |
| No loop unrolling, unswitching or peeling, beside an unchanged cluster | C2 fell by 23, and the loop rose by 22 |
| A CPU for each loop, switched every second | 2% of the loop, from 125 fewer migrations a second |

**Huge pages gain 2 to 6%.** `MADV_COLLAPSE` on the heap's own addresses gives ZGC huge pages, which the [earlier attempt](event-loop-scheduler.md) on its file did not.
The reverted commit "Move the heap to huge pages" has the code.
In three side-by-side runs on an idle machine, the nodes took 2.55, 2.52 and 2.38 cores, against 2.62, 2.63 and 2.52. Collapsing a page takes about 1 ms.
A growing heap and a full page cache were not tested, and a thread that uses the page waits meanwhile. So the release does not have them.

With all traffic over HTTP, the gateway's thread took 307: parsing and encoding 85, socket calls 55, and the client about 65. The polls of `latest` reads added about 37 to the loop.

## The release against the roofline

Three nodes had six CPUs of an idle 32-core EPYC, sparse rows and 5x replays, and were measured for 20 s. Three clusters ran at once on separate CPUs, with a few temporary counters
in the event loop. The three runs with a warm-up of 25 s are of 1ecfcd0e, and the single ones of 6bff360b on another host. Every decision was fresh, with no violation. Times are in ms.

| load factor; warm-up | a node's cores | its loop | its C2 compiler | age p99.9 | read p99 | replay |
| --- | --- | --- | --- | --- | --- | --- |
| 1; 25 s | 0.77; 0.78; 0.79 | 0.38-0.39 | 0.09-0.11 | 56; 52; 49 | 3.6; 4.0; 3.9 | 5.3-5.8 |
| 1; 130 s | 0.58 | 0.35 | 0.02 | 44 | 2.9 | 5.6 |
| 1; 130 s, with no replay | 0.46 | 0.32 | 0.01 | 44 | 2.5 | |
| 1; 60 s, twelve nodes with TLS on 24 CPUs, alone | 0.75 | 0.44 | 0.04 | 92 | 3.1 | 4.95 |
| 5; 25 s | 1.55; 1.54; 1.55 | 0.77 | 0.13-0.14 | **143; 131**; 98 | **10.4; 14.7**; 9.4 | 5.1-5.3 |
| 5; 130 s | 1.30 | 0.78 | 0.02 | 76 | 7.1 | 5.6 |

The target is about 0.45 core after 25 s. 0.2.0 was not run with the longer warm-up, so those rows give no ratio to it.
The roofline is an estimate from the costs of a wake-up, a sync and a cache miss: 0.28 core with replays, of which the loop has 0.18, the WAL 0.05, replays 0.03 and sealing 0.02.
The warm node has 0.35, 0.045, 0.06 and 0.04 there, so the gap is mostly the loop. At factor 5, reads took 0.32 to 0.44 of a loop in one run on a slower host, about 35 µs each against a [floor of 13](live-rows-cost.md#the-roofline).

Other designs and their figures: [one log for each replica set and longer intervals](cost-of-a-flush.md), [a shared heartbeat](shared-heartbeat.md), [idle replicas and other collectors](event-loop-scheduler.md),
[cheaper folds and reads](live-rows-cost.md), [rarer appends](urgent-flushes.md) and [rounds](append-rounds.md).

One loop of a hundred two-core machines on day 35 had a profile that is as flat, in 834 samples: reads 20%, sending answers 12%, folds 12%, appends 9%, Raft messages 6% and housekeeping 6%.
Two needless steps remain, and their removal was not measured. `FutureEventTimes` searches a tree for each record once a producer's clock has been ahead (1.6%),
and `RowStoreManager` sorts all stores in each housekeeping once their chains total 256 MiB (0.8%).
