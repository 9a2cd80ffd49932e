# Figures of release 0.1.0

All of these runs had sparse rows, evenly spaced arrivals and rows in memory. [Benchmarks](../docs/benchmarks.md) has the current figures.
The peer's replay ran at normal priority, which [later runs](peer-comparison.md) showed to be the cause of the read p99 ratio.

The figures come from [`freshpipe bench`](../docs/development/bench.md), which is open loop and checks the recorded answers. The checker found no
violation in any run on this page. A decision that takes over 50 ms is late, and counts as not fresh. All machines are AMD EPYC virtual
machines on shared hosts, whose speed differs by up to a factor of two. Times are in ms unless a unit is given.

## Three nodes

The nodes share 6 cores of an 8-core machine, and the generator has the other two. The load is `kestrel.yaml`: 9,000 events/s,
1,800 decisions/s and three replays, over 3 million events of history. The settings alternated at commit d888b16.

```sh
./freshpipe bench --workload bench/workloads/kestrel.yaml --server-cpus 0-5 --history-events 3000000 --warm-up 40s --duration 30s
```

| figure | 5x replays | `--replay-rate max` | `--tls` | `--load-factor 2`, one run | target |
| --- | --- | --- | --- | --- | --- |
| context age p99.9 | 21, 22, 16 | 52, 48, 56 | 24, 22, 25 | 28 | 100 |
| the same in the worst 10 s | 23, 24, 17 | 57, 54, 67 | 27, 23, 26 | 31 | 250 |
| the same in the worst partition | 23, 24, 18 | 60, 57, 73 | | | |
| decisions not fresh | 0 | 0 | 0 | 0 | 0 |
| send-to-visible p99.9 | 27, 30, 19 | 80, 69, 68 | 33, 32, 33 | 42 | |
| read p99 | 4.0, 4.2, 2.8 | **9.3, 8.8, 7.5** | 4.7, 4.4, 4.9 | **5.5** | 5 |
| read p99.9 | 8.1, 8.7, 5.7 | 13.9, 14.9, 12.7 | 8.1, 9.5, 9.0 | 8.9 | 20 |
| acknowledgment p99.9 | 26, 31, 17 | 78, 63, 72 | 32, 31, 30 | 40 | 100 |
| slowest replay, times live | 5.2 | 105, 107, 128 | 5.1 to 5.3 | 5.3 | 100 |
| server cores | 3.5, 3.6, 3.2 | 5.8, 5.7, 5.8 | 3.6, 3.5, 3.6 | 3.9 | |
| history, bytes a record and replica | 29 | 29 | 29 | 28 | 32 |

Four other runs at twice the load had a read p99 of about 4 to 6.1 ms and replays at only 4.8x to 4.9x; one had 17 decisions not fresh.

Uncapped replays depend on the machine:

| machine | slowest replay | read p99 | not fresh |
| --- | --- | --- | --- |
| an otherwise idle 32-core machine (568b373) | 182, 189, 186 | 3.9, 3.4, 3.4 | 0 |
| the same kind, running three benchmarks at once (5475b68) | 118 to 139 | 3.7 to 4.2 | [each run](against-baseline.md) |
| an 8-core machine, 24 million events (e5c9011) | 104, 130, 126 | 98, 8.0, 7.2 | 1,546, 0, 0 |
| a fast 8-core machine (95e17fc) | 145, 125, 157 | 6.3, 7.3, 6.5 | 0, 47, 0 |
| a slow 8-core machine, 6 million events (4e20dcf) | 92, 77, 68 | 10.5, 12.3, 12.9; about 5 with no replay | 0 |
| three 2-core machines with TLS and a tunneled network, after 10 s of warm-up | 50, 48, 53 | | some, in most runs |

Single runs with 5x replays follow. The first two lasted 20 s on a busy machine, with a slightly earlier build.

| load | context age p99.9 | not fresh | read p99 | acknowledgment p99.9 |
| --- | --- | --- | --- | --- |
| four times the live rates | 66 | 9 of 144,000 | 15.8 | 96 |
| `wide.yaml` | 99 | 0 | 9.9 | 139 |
| ten times the keys and history (03e30e5) | 54 | 0 | 12.6 | 85 |

[The interface timings](interface-timings.md) cover the Java client, HTTP and a key with 12,000 events/s.
[Another entry](admission-control-law.md) compares the admission policies, and [the journal](against-baseline.md) has the runs against the `baseline` tag.

## Beside Kafka, Flink and Redis

Both run `card-only` on the same 6 cores with fsync, in alternating 15 s runs at commit 58b0b62. The runs of 24 million events were on a busy machine.
[The comparison](peer-comparison.md) lists each run, and [the profile](live-path.md) explains the live rate.

```sh
bench/peers/compare.py --duration 15 --warm-up 20 paced small large
bench/peers/compare.py --duration 15 limit
```

| figure | peer | freshpipe | median ratio; worst round | target |
| --- | --- | --- | --- | --- |
| send-to-visible p99.9 with a 5x replay | 82, 110, 155 | 10.1, 9.7, 10.7 | 10.9x; 8.1x | 4x |
| uncapped replay of 4 million events, million/s | 0.84, 0.95, 0.80 | 3.92, 3.76, 4.51 | **4.7x**; 3.9x | 5x |
| the same of 24 million | 1.25, 1.11, 0.95 | 8.04, 7.69, 7.67 | 6.9x; 6.4x | 5x |
| read p99 during the replay of 4 million | 16.1, 13.7, 18.7 | 2.4, 2.4, 2.2 | 6.9x; 5.7x | 5x |
| the same of 24 million | 29.1, 32.1, 23.4 | 2.5, 2.7, 3.3 | 10.8x; 7.1x | 5x |
| highest live rate, thousand events/s (d888b16) | 220; busy: 140, 180 | 385; busy: 245, 315 | **at most 1.75x** | 2x |

The last ratio is an upper limit, since freshpipe's replay cap was 6x and the peer's 5x. One busy round with equal caps gave under 1.5x. At 385,000 events/s,
2.4% of decisions were not fresh.

## One faulty node

Three nodes run on separate machines with TLS, pinned to 2 cores, under the same load with 5x replays. The generator has a touched 6 GiB heap. Each figure
includes the node's return. [The journal](one-node-failure.md) has the build, the method and an earlier run with 85 late decisions.

| fault | runs | decisions not fresh | slowest write; target 1,000 |
| --- | --- | --- | --- |
| kill; power loss | 5; 3 | 0 | 655; 546 |
| pause | 6 | **2**, in one run | 661 |
| cut off; cannot send; cannot receive | 6 each | 0 | 546; 675; 896 |
| emptied disk; old disk | 6 each | 0 | 544; 702 |
| index commits of 3 s; disk at 20 IOPS | 6; 3 | 0 | 177; 370 |
| 10% packet loss | 3 | 0 | 252 |
| 10% loss and 100 to 150 ms of delay | 6 | 0 | **1,421** in one run; at most 989 in five |

[The audit](promise-audit.md) saw worse with one faulty node: 790 of 250,488 decisions not fresh, most of them while its clients started, and one
write of 1.57 s. Its 14 million answers had one violation: a declared-source bound 18 ms too low, from a producer whose clock was 22 ms fast.

## Restart and repair

These are from commit e5c9011, under load. [The journal](history-copy.md) has the profile: the receiver runs out of CPU. The command gives the first row, in which
723 of 234,000 decisions were not fresh; in the last, 484 of 1,080,000 were. An earlier build gave 13.2 s, 18.0 s and 284 MiB/s for the first row, on a faster disk.

```sh
bench/drills/run.py restart-times --server-cpus 0-5 --history-events 30000000
```

| set-up | restart with its disk; target 30 s | emptied, to serving; target 60 s | history copy, MiB/s | half of the disk's speed |
| --- | --- | --- | --- | --- |
| one machine, 30 million events | 20.8 s | 25.6 s | **136** | 633 |
| 50 million events over a twentieth of the keys | | 14 to 17 s | **243, 203, 258** | 520 to 740 |
| the same, with the disk capped at 185 MB/s | | 12 to 14 s | 110, 112, 113 | 88 |
| separate 2-core machines, 30 million events | **47, 59 s** | **63, 68, 63 s** | **23, 23, 24** | 1,150 |

## One hour

`bench/drills/soak.py` runs uncapped replays, a backfill and promotions, with 7 minutes of retention. At commit 9ed2b58 it made 1,890 promotions, with a
context age p99.9 of 46 ms, a read p99 of 7.3 ms and the slowest replay at 78x. From minute 15 to 60, resident memory rose 2.6%, all files 3.1%, and
history 4.7% against the drill's limit of 5%. Of 6.48 million decisions, 932 were not fresh, all in
one stall of 0.55 s whose cause is unknown.

![Memory and disk over the hour](../docs/images/soak.png)

## Large clusters

Each node has its own 2-core machine, TLS and the per-node load, with replays capped at 6x. Traffic passes a user-space tunnel, which takes about 0.6 of those
cores. The nodes run at a raised CPU priority. Each row is one run of 60 s, except the last. The first two are from a slightly earlier build. [The journal](hundred-machines.md) has the commands and causes.

| nodes | a node's cores | decisions not fresh | context age p50; p99.9 | read p99 | acknowledgment p50; p99.9 | slowest replay |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 0.93 | 0 of 108,000 | 16; 96 | 13 | 29; 172 | 6.2 |
| 12 | 0.86 | 0 of 432,000 | 23; 267 | 21 | 56; 468 | 5.1 |
| 12 | 0.89 | 557 of 432,000 | 24; infinite | 23 | 47; 195 | 5.9 |
| 30 | 0.91 | 1,360 of 1,080,000 | 27; infinite | 29 | 62; 322 | 5.7 |
| 100, for 15 minutes | 0.86 | 790,663 of 54 million | 44; infinite | 56 | 102; 4,309 | 4.97 |

The 100 nodes (commit 619f7d2) took 300,000 events/s and 60,000 decisions/s over 2,000 partitions, and acknowledged all 270 million events. One node was killed, one paused and one
cut off from its peers. **They miss the latency targets.** The network's own echo had a p99 of 36 ms during the run, which explains much of the read tail.
Writes stalled for 4.4 s after the paused node resumed, for an unknown reason, and the killed node restarted in 32.5 s. An earlier 60 s trial, without the raised priority, had 8% of decisions not fresh. The machines were the 100 of 105 with the least steal time,
with a fixed 2.5 GiB heap. The checker does not check the hot merchant's answers at 19 of the 20 generators, about 7% of merchant reads.

![The slowest requests and the decisions not fresh in each second, on 100 nodes](../docs/images/hundred-nodes.png)

Six nodes hold the load of twelve as well as twelve do, with 1 late decision in 432,000 and a read p99 of 25 ms. Five had 262, and three 3.4%. The limit is the event loop's share of two cores.

[1,000 processes](thousand-processes.md) on 504 cores were ready in 25 to 44 s on 59 machines, and in 87 s on the other four. A node sends 390 frames/s on 10 connections, as it does among 128, and the
metadata leader 852 on 74. A lost machine's 960 replicas were replaced after 82 s, which includes the 60 s replacement delay. At 0.1% of their load, 1.4% of
decisions were late; at 1%, the machines were overloaded, and 68% were.

## Rows, folding and backfill

| figure | measured | target or roofline |
| --- | --- | --- |
| mean card row with full windows (`CardRowBenchmark 20000`) | **1,617 B**; 2,478 B with UUIDs as merchant and device ids | 1,536 B |
| folding a card record, sparse history (`ReplayBenchmark`) | 210 to 271 ns | 77 ns |
| the same, dense history | 126 to 141 ns | |
| the same, with production-size files | 51 to 68 ns | 46 ns |
| backfill into three idle nodes on one machine | 74,000 to 100,000 rows/s | |
| backfill beside live load, on three 2-core machines | 32,000 to 43,000 rows/s; no late decision, but the slowest acknowledgments double | |

[The profile](replay-roofline.md) accounts for the gap to the roofline.

## Sizing

| resource | guide, for a node with 3,000 events/s, 600 decisions/s and 5x replays |
| --- | --- |
| CPU | 0.9 core, and 1.1 at twice the load. Give a node two, and count network overhead separately. TLS adds up to 0.1 core. |
| Memory | 2.2 GB with sparse windows after a minute; 3.7 GB after 15, with a fixed 2.5 GiB heap. Add 1.6 to 2.5 KB a card, version and replica for full windows. A replay holds one more version. |
| Heap | Duplicate ids take 32 bytes for each record of the last 2 minutes, from 40% of the heap above 128 MiB. |
| Disk | 30 bytes a record and replica, and up to 512 MiB of reused WAL files. |
| Network | 2.9 MB/s sent, and 8,100 packets/s in all. |
