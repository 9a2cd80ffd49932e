# The slowest reads on twelve machines

## Problem

Beside uncapped replays on [twelve machines](twelve-machines-day-35.md), read p99 was 24 ms and context age p99.9 397 ms.
A bare three-way echo on the idle machines has a p99 of 11 ms, and the target for reads is 5 ms above that.

**Method.** A temporary client logged every answer, and switched its routing rule every 700 ms by the wall clock, on all
generators at once. Rare stalls dominate a run's percentiles, so the tables give the median over those intervals of their p99.5,
in ms. Each row is one run, with its own control.

## What the tail was

Sampling each thread's CPU time every 250 ms found three causes in turn. None was in the client.

1. **Collector cycles,** of 0.4 to 1.5 s every 9 s. The collector used 0.3 core in the slowest 3% of the intervals, and 0.02 in the
   faster half. It marked over a million small objects of log entries and decoded rows. With those packed, it takes 0.02 core.
2. **Heap growth.** Each rise of the soft limit stalled the event loop for 100 to 150 ms, several times, on untouched pages. In the
   next run, with a touched heap and the packed objects, age p99.9 was 149 instead of 397.
3. **Promotions.** The first one deoptimizes about 70 methods, and the compiler then took half a core for a second.

## Routing rules

| rule | read: control; rule | age: control; rule | requests a key: control; rule |
| --- | --- | --- | --- |
| Average a node's delay over 6 answers instead of 64 | 22.1; 22.9 | 70.5; 71.2 | 1.18; 1.17 |
| Add a third of its bound to that delay | 21.1; 20.6 | 58.0; 57.7 | 1.11; 1.12 |
| Add the time for which it has not answered | 22.1; 22.3 | 70.5; 72.6 | 1.18; 1.16 |
| Ask a second replica if an answer is over 50 ms old | 23.2; 23.0 | 62.9; 62.0 | 1.13; 1.13 |
| All four, in the best and the last of four runs | 23.2; 22.6 and 21.1; 20.8 | 62.9; 59.3 and 58.0; 57.0 | 1.13; 1.13 |
| Ask the leader first, whose bound is 4 ms lower | 22.5; 23.1 | 74.0; 77.7 | 1.16; 1.17 |
| **Hedge 4 ms above the fastest round trip, instead of 8** | 17.6; 15.2 | 62.3; 61.4 | 1.10; 1.22 |
| Hedge 2 ms above it, with no budget | 17.6; 13.3 | 62.3; 66.5 | 1.10; 1.46 |

Only the 4 ms hedge was kept. The stalls are too short to predict, and the shorter average also stops avoiding a node that stalls
every few seconds (`StallingNodesTest`). At 2 ms the added packets cost more context age than they save.

## Scheduling

The guess was that the service's CPU weight lets idle-priority replay displace kernel threads. It was wrong. Settings alternated every 7 s.

| setting | read | age |
| --- | --- | --- |
| no control group; one of normal weight; **ten times the weight** | 23.4; 24.0; 21.0 | 84.8; 89.8; 68.0 |
| in another run: ten times the weight; a hundred times | 22.6; 23.0 | 63.9; 63.5 |
| there, the event loop and WAL threads at nice -15; at `SCHED_FIFO` | 23.2; 23.4 | 63.9; 61.9 |

During a run, the bare echo's p99 is 18.5 ms, so what remains is mostly outside the process.
