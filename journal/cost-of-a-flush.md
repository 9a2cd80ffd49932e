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
| `EntryPages` packs each 64 small entries into one array. | Collector 0.034-0.063 to 0.019-0.024. Packing takes 0.007 of the loop. | six runs or more of each; most of the later ones also had fewer row objects |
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
work in its order of arrival, and polls after each 0.2 ms of it. At first, only work that had waited 5 ms ran regardless.
With 5x replays, for 20 s of each setting:

| load factor | order | read p99; p99.9 | context age p99; p99.9 | acknowledgment p99 | event loop |
| --- | --- | --- | --- | --- | --- |
| 1 | arrival | 6.4; 13.3 | 26; 62 | 36 | 0.497 |
| | reads first | 4.8; 9.5 | 21; 39 | 29 | 0.488 |
| 4, with the nodes on 5 vCPUs | arrival | 8.5; 16.6 | 33; 58 | 45 | 0.650 |
| | reads first | 5.6; 10.2 | 27; 38 | 38 | 0.652 |

On twelve machines that version had 1,169 decisions older than 100 ms at a promotion, against 416 in the previous run. A watermark passes
the queue about six times, and a saturated loop delayed each pass. The loop now empties its queue once any work is 2 ms old. Three nodes
on three contended vCPUs of a larger machine, without replays, for 25 s of each setting:

| order | read p99 | context age p99; p99.9 | acknowledgment p99 |
| --- | --- | --- | --- |
| arrival | 11.9 | 54; 79 | 71 |
| reads first, each item for up to 5 ms | 10.2 | 61; 92 | 80 |
| reads first, until any item is 2 ms old (kept) | 8.0 | 49; 78 | 65 |

## Beside 0.1.0

Both builds ran under 0.1.0's generator and client, alternately, for 25 s after 60 s of warm-up. For the newer nodes its `apply` had
`rebuild=true`. Commit 8b2431f also has other changes, such as cheaper sealing. No run had a violation or a decision that was not fresh.

| replays | build | cores a node | context age p99.9 | read p99 | acknowledgment p50 |
| --- | --- | --- | --- | --- | --- |
| none | 0.1.0 | 0.93; 0.89; 0.91 | 28; 19; 15 | 6.2; 2.6; 2.5 | 13.4; 5.5; 5.7 |
| | 8b2431f | 0.65; 0.64; 0.64 | 23; 22; 21 | 3.5; 3.4; 2.5 | 15.9; 14.5; 13.4 |
| 5x, reaching 4.7 to 5.1x | 0.1.0 | 1.00; 1.01; 1.01 | 19; 20; 18 | 2.5; 2.8; 2.5 | 5.2; 5.5; 5.5 |
| | 8b2431f | 0.72; 0.76; 0.74 | 26; 52; 27 | 3.0; 3.7; 2.8 | 14.1; 15.3; 14.1 |

The host stole 0.9 core during the first run of 0.1.0. **The CPU is 70% and 74% of 0.1.0's, where the target is 50%.** Of 0.64 core,
system calls and the WAL thread take about 0.16, reads 0.07, the processor and index 0.04, sealing 0.05 and the id tables 0.03. No Java
method is above 0.01. By the table of intervals, even 8 ms would save only about 0.1 more.

**Load factor 4 with 5x replays is missed too.** These runs had the same generator on 3 vCPUs, which left the nodes 5 instead of 6.

| machine | build | cores a node | context age p99.9 | read p99 | not fresh | replay | generator's lateness p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | 0.1.0 | 1.38; 1.35 | 82; 73 | 16.8; 15.1 | 0; 0 | 5.0; 5.1 | 2; 2 |
| | aa47b29 | 1.18; 1.19 | 102; 82 | 12.9; 10.7 | 0; 0 | 4.9; 4.8 | 2; 2 |
| second | 0.1.0 | 1.40; 1.40 | 86; 86 | 16.2; 18.2 | 0; 0 | 5.2; 5.1 | 3; 3 |
| | aa47b29 | 1.23; 1.22 | infinite; 141 | 32.0; 19.3 | 215; 1 | 3.9; 4.1 | 58; 117 |

The loop is about 70% busy on average, so any slowdown saturates it. On the second machine the newer build was worse than 0.1.0, and only
its runs had a late generator. The cause was not found.

With one generator, the nominal load's read p99 is 0.5 above 0.1.0's, where [separate generators](against-first-release.md) had shown 2.8.
Before these changes, ticks were nine tenths of the loop's steps over 1 ms.

`card-only.yaml` with a 5x replay keeps the short interval. Each build ran its own generator, alternately:

| build | cores a node | context age p99.9 | send-to-visible p99.9 |
| --- | --- | --- | --- |
| c353e39, before these changes | 0.85; 0.77; 0.87 | 24; 24; 24 | 15.5; 12.7; 14.6 |
| 8b2431f | 0.75; 0.77; 0.80 | 10; 13; 11 | 14.3; 21.6; 16.2 |

Visibility did not improve, and may be slightly worse.

## Not kept

| idea | result |
| --- | --- |
| A WAL with `O_DIRECT` and `O_DSYNC` | 188 µs of CPU for a sync instead of 246 in a bare loop, which is 0.012 core. |
| One set of projection buffers for each thread, not each replica | About 0.003 core. |
| A heap on huge pages | One node's loop took 0.426, against 0.437 and 0.489 for the other two. ZGC needs a kernel setting for it. |
| Appends in aligned rounds, with immediate replies | Not built. By count, it halves the frames but needs two or three syncs a round, which equals a slightly longer interval. |

## Failures and wrong guesses

- **Quiet partitions' bounds were too high,** and rarer ticks would have extended that to busy ones. A group takes its link's heartbeats only when it is visited. While a quiet partition's next
  entry was uncommitted, a read got the proof of the last visit, up to 50 ms old. It showed as an age p99 of 14 beside a p50 of 2.
  Both roles now apply the heartbeats before an entry.
- **Pending records weakened the simulator,** which checked only the index's watermark. It now checks the log's too.
- **Twelve machines' loops did not get cheaper:** 0.49 core before and after the first changes, although each item's cost fell.
  They already had 5 ms flushes, and the second profile had more time in deferred groups and in sends.
- **Mixed builds in one cluster compare nothing.** Clients prefer some nodes, so equal nodes' loops differed by up to 30%.
- **Load factor 4 often collapses with two or three generator cores.** The generator's heap growth was the first suspect, but it
  also happened with a touched heap. Its producers were blocked on the checker's queue, while the nodes reported no problem.
