# The paced cluster on separate machines

## The question

On 100 two-core machines, 13 to 16% of decisions were late, and three nodes on one machine show none of it. A review found that twelve machines with
80 decision clients and 20 producers do. Only separate machines have their cost for each packet, so these runs answer three questions:

1. Where does a node's time go at 0.4.0, by thread and by method?
2. Does one node's crash stall writes here, as it did for over 20 s at full size?
3. What do pacing, the client's budget and the limit on leadership transfers each gain, on the same machines?

Twelve machines showed no stall of writes, and their clients reach an eighth as many nodes. So 100 machines answer two more:

4. Does the paced system hold the brief's load, and where does its time go?
5. Does one crash still stall writes there?

A 15-minute run with three faults, and 0.4.0 on the same machines, then gives the figure of the main job.

## Method

[`bench/machines`](../docs/development/bench.md#separate-machines) ran every cluster with TLS, three zones, day-35 rows, 4% of the true history before the last day, 80 decision clients, 20 producers and three uncapped replays.
Nodes had two cores and the unit's CPU weight, and generators eight cores. The *floor* is the late share of a hedged echo on the same machines. A generator is *quiet* if its floor is at most 0.05%.
From cd9d1be4 on, a promoted version has the live load's keys, so its promotion costs more than in the runs of 0.4.0. No run had a violation.

## Twelve machines

Three sets of machines ran both builds, two of them b69bfe77 first. Each run had 60 s at the nominal load and then 40 s at 1.5 times it. One run of 0.4.0 was not `valid`. Cells list the three sets.

| | 0.4.0 | b69bfe77 |
| --- | --- | --- |
| Nominal load: late at quiet generators, % | 0.48; 0.24; 0.25 | 0.004; 0.026; 0.014 |
| At all generators (the floor) | 4.4 (2.8); 4.4 (2.9); 13.4 (11.8) | 4.2 (3.3); 0.28 (0.36); 0.82 (0.71) |
| 1.5 times: late at quiet generators | 1.7; 13.3; 2.8 | 0.33; 0; 0.51 |
| At all generators (the floor) | 5.0 (1.1); 16.9 (1.7); 11.0 (4.1) | 0.80 (0.50); 3.8 (3.1); 9.7 (6.8) |
| Late in the first 10 s of load | 89; 94; 85 | 43; 44; 39 |
| Frames a decision | 4.6; 4.9; 4.4 | 2.5; 2.6; 2.6 |
| Context age p50, ms | 131; 157; 123 | 141; 144; 166 |
| Nominal load: the loop running; waiting for a CPU | 0.51-0.54; 0.27-0.28 | 0.38-0.39; 0.15-0.17 |
| TCP segments that a node receives, with the tunnel's own | 14,100-15,500 | 9,500-9,900 |

These are all changes together. [Pacing](pacing-interval.md), [the budget](attempt-budget.md), [ids](recent-ids.md), [seals](shared-segments.md) and [hot rows](hot-rows.md) each have a figure of their own, from one machine or a model.

At 0.4.0, sockets and TLS took about a third of the loop's samples, reads 22%, flushes 13%, and ticks with their folds 11%. A crash stalled no write for over 3.6 s, at either load.

## A hundred machines: where the time goes

Each column is one run at 300,000 events and 60,000 decisions a second. The first two shared their machines, and had one crash. The third had a crash, a pause of 20 s and an isolation of 30 s, in turn.
Its machines were not screened for steal time, and a control run of 0.4.0 on them was lost, both through a mistake in the set-up. The review measured 13 and 16% for 0.4.0, on other machines and with 10% of the history.

| | 4d54dd68, 260 s | 0413c6da, 260 s | d00a674b, 900 s | limit |
| --- | --- | --- | --- | --- |
| Late; the floor, % | 2.01; 1.37 | 1.71; 1.18 | 1.40; 1.11 | The floor |
| The same at quiet generators (their count, of 20) | 0.097; 0.010 (4) | 0.072; 0.029 (2) | 0.032; 0.021 (3) | |
| Decision p50; p99, ms | 8.0; 69 | 8.4; 64 | 7.3; 59 | 6.4; 52, the echo's in the third run |
| Acknowledgment p50; p99.9; slowest | 83; 1,028; 2,136 | 85; 793; 1,887 | 81; 742; 2,154 | |
| Frames a decision | 3.04 | 3.01 | 3.06 | 3 |
| Late in the first three 10 s of load | 61; 25; 6 | 59; 27; 9 | 33; 10; 10 | 3; 4; 8, the floor in the third run |
| A restart, to ready, s | 36 | 38 | 25 | |
| **A node's two cores** | | | | |
| Computing; system calls | 0.79; 0.17 | 0.81; 0.17 | 0.78; 0.16 | |
| Outside the JVM, mostly the network's tunnel | 0.48 | 0.48 | 0.48 | |
| Stolen; idle | 0.15; 0.41 | 0.13; 0.41 | 0.13; 0.45 | |
| The loop: running; waiting for a CPU | 0.39; 0.16 | 0.40; 0.16 | 0.38; 0.15 | [0.18](node-cpu.md) |
| Replay; sealing | 0.39; 0.03 | 0.40; 0.03 | 0.40; 0.03 | |
| Disk: MB/s read; written; share of time busy | 33; 12; 9% | 39; 12; 10% | 42; 15; 10% | |

Without its uncapped replays, the JVM takes 0.54 core, against a limit of 0.25.

| full replay in the third run | seconds until 50%; 90% of the nodes had finished | until its promotion | until the last node had |
| --- | --- | --- | --- |
| card, version 3 | 381; 458 | 545 | 543 |
| device, version 3 | 217; 283 | 331 | 327 |
| merchant, version 3 | 53; 84 | 97 | 90 |

Nodes' progress is sampled every 10 s. A first summary gave 638 s for the card view's last node, since it counted the crashed node's repair.

**What stands in the way.**

- *Late decisions* are 1.3 times the floor, and the floor is the generators' steal time.
- *Context age p99.9* was 617, 660 and 684 ms at the quiet generators, and *acknowledgments* miss their targets. In the second run, the stalls that nodes logged were at random places in the code, and two machines had half of them apart from the restarted node's. That points to the hypervisor. A stalled leader delays its partitions' writes and proofs.
- *The cold start* still has late decisions, and some writes of its first 10 s failed. [The warm-up](cold-start.md) covers only reads, and the generators are cold too.
- No crash stalled writes for over 2.2 s. [The earlier stall](write-stall-after-crash.md) was already absent before its fix, in the first run, so its cause stays unconfirmed.

## A hundred machines, after the shorter chain

This is one run of b098b0db for 900 s, with the same three faults, on machines that were screened for steal time. A wait in the run's script expired, and ten generators were stopped during the read-back.
So the run is not confirmed `valid`, and has no merged percentiles. The other ten found no violation. It has no control on the same machines.

| | measured | limit |
| --- | --- | --- |
| Late; at eight quiet generators, % | 0.93; 0.043 | The floors: 0.63; 0.023 |
| Decision p50; p99 at six generators, ms | 6.5-8.9; 22-36 | Their echoes: 5.2-7.5; 20-31 |
| Acknowledgment p99.9 there; slowest of all, ms | 285-302; 1,301 | |
| Late in the first three 10 s of load, % | 6.6; 5.3; 1.4 | 1.6; 4.5; 0.7 |
| A node's cores: computing; system calls; outside the JVM; stolen; idle | 0.72; 0.15; 0.51; 0.11; 0.51 | |
| The loop: running; waiting for a CPU | 0.40; 0.15 | [0.18](node-cpu.md) |
| Replay; sealing | 0.31; 0.05 | |
| Second at which 50%; 90%; all nodes had replayed the card view's version 3 | 388; 722; 792 | |

The tail is shorter, but the loop costs as much as before. Replays got a quarter less CPU time than in the third run, and their nodes were further apart: 90% had finished after 722 s instead of 454. [A later entry](slow-replay-nodes.md) has the causes.

## Decisions with `write`

[A later entry](decisions-on-separate-machines.md) refutes the explanation here. This was the largest gap. Each row is one run.

| machines | build | late; the floor | p50, ms |
| --- | --- | --- | --- |
| 100 | a93dbb19 | 29%; 0.9% | 68 |
| 12 | 0.4.0 | 47%; 0 | |
| 12, of which two lost 1.4 and 0.7 cores to the hypervisor | ff7b97c1 | 21%; 0.04%. In its calmest 20 s, 5% | 51 |

Such a decision waits for three particular leaders, so no hedge avoids a stalled machine. A third of the failures were refusals, although the mean loop had spare time.
[Pacing](pacing-interval.md) counts the waits, but they have not been timed.

## One machine

`run-in-namespaces` gave each of three nodes one CPU, which it shared with a socat tunnel that took a fifth of it. There were no replays. Each row is one run of 20 s, after 80 s, on a machine with other load.

| build | clients; producers | load factor | late | frames a decision |
| --- | --- | --- | --- | --- |
| 0.4.0 | 80; 20 | 1.5 | 0.02% | 3.3 |
| 0.4.0 | 3; 3 | 2.2 | 0 | 2.1 |
| 0.4.0 | 80; 20 | 2.2 | 91% | 5.4 |
| d00a674b | 80; 20 | 2.2 | 0.15% | 2.5 |

So the number of clients causes the collapse here too. In it the generator also fell behind, by 6.6 s at p99, and an earlier attempt exhausted its heap of 4 GiB.

## Wrong guesses

- **That twelve machines would show 13% late decisions.** With the CPU weight and faster processors, 0.4.0 had 0.1% in its calm seconds. The overload needed 1.5 times the load, or noisier machines.
- **That the busiest merchant's partition is worse than the others.** It leads the list of late decisions only because 8% of all decisions read it.
- **That replays delay the tunnel.** The floor's median was 6.4 to 6.8 ms while they were idle, and 6.2 to 7.7 beside them.
- **That the nodes set the late share.** The generators do: the hypervisor took 0.3 to 2.6 of their eight cores, and their floors ranged from 0 to 11% in one run.

## The question of the next run

Is a 15-minute run with three faults `valid` after the cheaper reads and the longer warm-up? What do 0.4.0, and decisions with `write` and each fallback, reach on the same 100 machines?

**A first attempt ended after two minutes.** A node with much steal time needed over 60 s to copy a promoted version, so the `drop` of its predecessor was deferred, and the bench gave up. It now waits.

The second ran dc37f430 on new machines, with older processors. Ten nodes and eight generators were replaced for steal time beforehand, but two generators still lost 3.4 of their eight cores. It is `valid`, with no violation or refused write.

| | measured | limit |
| --- | --- | --- |
| Late; at the only quiet generator, % | 6.99; 0.10 | The floors: 5.61; 0.047 |
| Late in the calmest 30 s, % | 0.32 | 0.07 |
| Decision p50; p99, ms | 15.6; 269 | The echo's: 12.1; 183 |
| A node's cores: computing; system calls; outside the JVM; stolen; idle | 0.79; 0.18; 0.54; 0.18; 0.31 | |
| The loop: running; waiting for a CPU | 0.39; 0.20 | [0.18](node-cpu.md) |
| Replay; history maintenance; sealing | 0.26; 0.14; 0.06 | |
| Disk: MB/s read; written; share of time busy | 23; 14; 10% | |
| Second at which 50%; 90%; all nodes had replayed the device view's version 3 | 582; 680; 740 | |

Those two generators had 68% of the late decisions. The card view's second replay did not finish on half of the nodes. History maintenance, which took nothing in the earlier runs, took 0.2 core for 12 minutes from the same share.
The seeded history ended 23 minutes after midnight in UTC, so that may be a day's merge. It was not confirmed, but 0.4.0 spent 0.14 core on maintenance there too.

On the busy hosts, 0.4.0 had 35% not fresh beside a floor of 6.8%, in 90 s without faults.
