# The cost of a flush

## Problem

With the [shared heartbeat](shared-heartbeat.md), a loaded node still used as much CPU as release 0.1.0: 0.81 core, against a target of
half and a roofline of 0.28 to 0.35. Its 60 Raft groups lie on three replica sets, so the plan was one log for each set.

**Conditions.** Three nodes on 6 vCPUs of an 8-vCPU AMD EPYC virtual machine, the generator on the other two, `kestrel.yaml`, sparse
rows and no TLS. CPU is in cores a node, and times are in ms. The hosts were shared: the same read code took 0.069 core in one run and
0.118 five minutes later. So settings were **switched every second within one run** wherever that was possible.

## One log for each replica set

`--partitions 3` is its upper limit, since that also merges the id tables, rows and segments. Each figure is one run.

| flush interval; linger | partitions | process | event loop | collector | sealing |
| --- | --- | --- | --- | --- | --- |
| about 1; 0.9 | 60 | 0.81 | 0.50 | 0.055 | 0.080 |
| | 3 | 0.68 | 0.40 | 0.015 | 0.053 |
| 4; 3, on a host that had become slower | 60 | 0.79 | 0.49 | 0.057 | 0.067 |
| | 3 | 0.65 | 0.37 | 0.020 | 0.052 |

The limit is 0.135 core, or a sixth, and far from a half. In the profiles, Raft's own steps were about 0.06 of it. The rest was
small index batches, replicas' ticks, and the collector's and sealing's work on small entries, none of which needs one log.
The first three changes below take about 0.09. **So one log for each set was not built:** what remains, about 0.05 core, would cost
a fencing protocol for moving partitions, and one stalled log would stop 20 partitions.

## Changes

| change | gain by itself | method |
| --- | --- | --- |
| Committed records stay pending until a read, a tick or a backlog of 64. | Loop 0.596 to 0.550; with 4 ms flushes, 0.454 to 0.417. | switched |
| A busy replica is ticked every 50 ms, like an idle one, unless something waits. | Its timers and proofs fell from 0.015 to 0.005 on twelve machines. | two profiles |
| `EntryPages` packs each 64 small entries into one array. | Collector 0.034-0.063 to 0.019-0.024. Packing takes 0.007 of the loop. | six runs or more of each |
| A commit is published without decoding its entries, and a reply reuses a sampled backlog. | About 0.01. | two profiles |
| A tick runs in slices of 0.15 ms, and a report runs no stage. | Tick steps over 1 ms fell from 3-7 a second to 1-2. | one run of each |
| The flush interval rises to 5 ms between 10,000 and 20,000 records a second. | About 0.19; see below. | switched |
| Reads overtake frames and writes. | A third of read p99; see below. | switched |

### Intervals

| flush interval; linger | event loop | WAL thread | TCP segments a second |
| --- | --- | --- | --- |
| about 1; 0.9 | 0.550 | 0.137 | 7,700 |
| 2; 0.9 | 0.506 | 0.108 | 6,200 |
| 4; 0.9 | 0.448 | 0.078 | 5,100 |
| 4; 3 | 0.417 | 0.075 | 3,500 |
| 6; 4 | 0.380 | 0.059 | 3,100 |
| 8; 8 | 0.353 | 0.049 | 2,500 |

This is a trade. At 5 ms, which large clusters already had, context age p50 rose from 4-5 to 10 and acknowledgment p50 from 4-6 to
11-15. Their p99.9 rose much less, since stalls set it. A node with under 10,000 records a second has CPU to spare and keeps the short
interval. That includes the [peer comparison](peer-comparison.md)'s 9,000 events/s, so **its visibility figure does not hold at the
nominal load.**

### Reads first

A read used to wait for everything that one poll returned, and for the duty cycle before that poll. `NodeLoop` now queues all other
work in its order of arrival, and polls after each 0.2 ms of it. Work that has waited 5 ms runs regardless; 15 ms was no better.
With 5x replays, for 20 s of each setting:

| load factor | order | read p99; p99.9 | context age p99; p99.9 | acknowledgment p99 | event loop |
| --- | --- | --- | --- | --- | --- |
| 1 | arrival | 6.4; 13.3 | 26; 62 | 36 | 0.497 |
| | reads first | 4.8; 9.5 | 21; 39 | 29 | 0.488 |
| 4, with the nodes on 5 vCPUs | arrival | 8.5; 16.6 | 33; 58 | 45 | 0.650 |
| | reads first | 5.6; 10.2 | 27; 38 | 38 | 0.652 |

## Not kept

| idea | result |
| --- | --- |
| A WAL with `O_DIRECT` and `O_DSYNC` | 188 µs of CPU for a sync instead of 246 in a bare loop, which is 0.012 core. |
| One set of projection buffers for each thread, not each replica | About 0.003 core. |
| A heap on huge pages | One node's loop took 0.426, against 0.437 and 0.489 for the other two. ZGC needs a kernel setting for it. |
| Appends in aligned rounds, with immediate replies | Not built. By count, it halves the frames but needs two or three syncs a round, which equals a slightly longer interval. |

## Failures and wrong guesses

- **Rarer ticks made bounds too high.** A group takes its link's heartbeats only when it is visited. While a quiet partition's next
  entry was uncommitted, a read got the proof of the last visit, up to 50 ms old. It showed as an age p99 of 14 beside a p50 of 2.
  Both roles now apply the heartbeats before an entry.
- **Pending records weakened the simulator,** which checked only the index's watermark. It now checks the log's too.
- **Twelve machines' loops did not get cheaper:** 0.49 core before and after the first changes, although each item's cost fell.
  They already had 5 ms flushes, and the second profile had more inactive versions and more time in sends.
- **Mixed builds in one cluster compare nothing.** Clients prefer some nodes, so equal nodes' loops differed by up to 30%.
- **Load factor 4 often collapses with two or three generator cores.** The generator's heap growth was the first suspect, but it
  also happened with a touched heap. Its producers were blocked on the checker's queue, while the nodes reported no problem.
