# Headroom on a virtual machine

## Problem

On 12 two-core machines with [day-35 rows](day-35-benchmark.md), replays at `SCHED_IDLE` doubled the read tail and made
0.5% of decisions late, although the loop's lateness was within its margin.

**Method.** Twelve nodes with TLS, and ten generators on machines of their own. A temporary build switched every node's
setting each 10 s by the wall clock, so all settings share one run, with two to four rounds each. Each cell has two
percentiles of the slowest request in a generator's 100 ms: the median, and the 93rd. For decisions that is about p99 and
p99.9. Times are in ms. The three tables are from different builds, so compare only within one.

## Which resource

The first guess was the network, since each base is copied to two peers. A cap of 12 MB/s on copies changed nothing.

| replay | read | bound | acknowledgment | late, of 267,000 | million events/s |
| --- | --- | --- | --- | --- | --- |
| stopped | 17; 27 | 66; 110 | 94; 166 | 9 | |
| fixed at 0.25 core | 24; 41 | 91; 263 | 122; 390 | 446 | 19 |
| fixed at 0.5 core | 31; 64 | 110; 241 | 140; 326 | 2,015 | 31 |
| priority only | 37; 74 | 111; 236 | 126; 273 | 3,244 | 51 |
| the control law, copies capped | 33; 58 | 98; 156 | 110; 193 | 1,340 | 49 |
| the control law | 33; 58 | 97; 147 | 105; 187 | 1,286 | 53 |

The second guess was the virtual disk. So the next run had no replay, and a separate process at `SCHED_IDLE` used one resource at a time.

| other process | read | bound | acknowledgment |
| --- | --- | --- | --- |
| none | 12; 19 | 45; 66 | 63; 94 |
| direct reads, about 20 MB/s | 12; 20 | 45; 71 | 65; 105 |
| synced writes, about 16 MB/s | 13; 21 | 47; 78 | 64; 114 |
| a loop that runs for 1 ms and sleeps for 2 | 13; 21 | 47; 71 | 63; 106 |
| one busy loop | 21; 31 | 68; 93 | 80; 120 |
| two busy loops | 25; 36 | 79; 102 | 87; 128 |

A loop that shares nothing with the node does most of a replay's harm, once it leaves the machine no idle time. The guest's
priorities cannot prevent that. Whether the host's scheduler or its work for the virtual devices is the cause was not established.

## The ceiling

Background work may fill the load that the JDK reports up to a fixed share. Under a cgroup quota the JDK reports the used
share of the quota, so one signal serves both cases. The quota case has only a unit test.

| ceiling | read | bound | acknowledgment | late, of 200,000 | million events/s |
| --- | --- | --- | --- | --- | --- |
| replay stopped | 16; 23 | 60; 95 | 82; 143 | 0 | |
| none | 26; 38 | 91; 172 | 112; 240 | 64 | 29 |
| 90% | 24; 36 | 84; 136 | 104; 201 | 86 | 21 |
| **82%** | 22; 31 | 77; 115 | 97; 169 | 7 | 16 |
| 75% | 20; 30 | 74; 123 | 98; 210 | 11 | 12 |
| 82%, without the lateness and run queue limits | 23; 34 | 84; 147 | 110; 236 | 68 | 15 |

82% keeps both tails within 1.25 times those with no replay, and **costs 46% of the replay rate**. Context age ranks first,
so it is the default. Live traffic and the tunnel take about 70% of these machines, so every core saved there goes to replay.

The last row is an ablation: the two older limits still earn their nine values. The other values were not ablated.

[Operating targets](operating-targets.md) have since replaced those limits, and the ceiling is 85%.
