# Comparison with Kafka, Flink and Redis

## Commit 8f7b1f75

**All four targets are missed.** These are three alternated rounds on an idle 32-core AMD EPYC (family 25), with windows of 15 s. No run had an error or a violation.
Each ratio is of medians, against the peer's best setting.

| figure | peer | freshpipe | ratio | target |
| --- | --- | --- | --- | --- |
| send-to-visible p99.9 with a 5x replay, ms | 51.8; 63.3; 25.6 | 12.3; 10.3; 10.3 | **5.0x**; 2.5x in round 3 | 8x |
| replay of 24 million events, thousand/s | 1,006; 1,253; 1,275 | 6,953; 8,067; 8,256 | **6.4x** | 10x |
| read p99 meanwhile, ms | 2.33; 2.04; 2.71 | 2.86; 2.60; 2.42 | **0.9x** | 3x |
| cores meanwhile | 5.3; 5.4; 5.5 | 4.1; 4.3; 4.3 | | |
| highest valid live rate, thousand/s | 160; 160; 200 | 280; 280; 280 | **1.75x**; 1.4x in round 3 | 3x |

The peer's first row is the better of 1 and 6 producers in each round; the other had 75.4, 133.2 and 29.5 ms. It had 6 partitions.
With 60, it replayed 1,227, 1,318 and 1,106 thousand events/s, at a read p99 of 2.47, 3.69 and 5.49 ms.

| system | thousand events/s | replay, times live | cores | send-to-visible p99.9, ms | read p99, ms | not fresh, % |
| --- | --- | --- | --- | --- | --- | --- |
| peer | 160 | 4.9; 5.8; 5.5 | 4.7; 4.6; 4.6 | 418; 484; 457 | 10.4; 7.3; 8.3 | |
| | 200 | **3.5; 4.6;** 4.9 | 5.0; 5.1; 5.2 | 254; 239; 448 | 10.7; 8.7; 9.3 | |
| | 240 | **3.2; 3.9; 3.9** | 5.2; 5.2; 5.0 | 228; 468; 274 | 10.0; 9.0; 10.0 | |
| freshpipe | 240 | 6.3; 6.2; 6.1 | 4.2; 4.2; 4.0 | 86; 74; 75 | 7.9; 7.2; 7.2 | 0 |
| | 280 | 6.1; 6.2; 6.3 | 4.5; 4.4; 4.4 | 98; 66; 67 | 9.3; 7.5; 7.7 | 0 |
| | 320 | **0.1; 3.0; 4.4** | 4.9; 5.0; 5.0 | 8,327; 521; 279 | infinite; 268; 20 | **45; 11;** 0.04 |

```sh
C="bench/peers/compare.py --rounds 1 --duration 15"
A="--server-cpus 0-5 --load-cpus 6-15"; B="--server-cpus 16-21 --load-cpus 22-31"
$C --only peer $A paced large
$C --only peer $A --peer-partitions 60 large &
$C --only peer $B --peer-option=--base-port=19100 100000 130000 160000 200000 240000; wait
$C --only freshpipe $A paced
$C --only freshpipe $A --bench-option=--base-port=18000 large &
$C --only freshpipe $B --bench-option=--base-port=18100 320000 240000 280000; wait
```

- **freshpipe's run at 320,000 shared the disk with the import of `large`,** as did the peer's start and its lowest rate. That may have cost freshpipe this step, which would give 2x.
  Its first round also had 29 s of steal time; the other five runs had at most 2.
- freshpipe's generator was 1.0 ms late at p99 at the base rate, and the peer's 0.2 to 0.3 ms. That is its producers' tick, which counts in send-to-visible but not in reads.
- The peer is faster than in the next section: it had a quieter machine, and its lowest rate served as a warm-up. Its high rates were tried with 6 partitions only.
- The peer fails by its replay, which stops at about 0.95 million events/s. freshpipe fails by late decisions, with a core idle.

### What saturates

These are single 12 s profiles of one node, on a busy machine and a slightly later commit. Both distort the shares, and neither is of the runs above.

| run | the node's CPU time | within its largest part |
| --- | --- | --- |
| Uncapped replay, 6.4 million events/s, with the generator on the same six CPUs | Replay and copies 48%, the loop 27%, compilers 10% | Aggregating 23%, scanning and decoding 16%, copying bases 14%, writing them 13%, projecting 9%, merging them 9% |
| 144,000 events/s offered to four CPUs. The generator's two were saturated, and 4 s late | The loop 37%, compilers 17%, replay and copies 14%, sealing 8% | Appending to rows' chains 20%, flushes 15%, decoding requests 11%, reads 10%, projecting 9% |

- **The uncapped replay** has a flat profile, and [the ceiling](cpu-headroom.md) allows 5.1 cores where it used 4.3. That alone would not give 10x.
- **The live rate** probably ends at each node's one loop, since a core stays idle. The loops' load was not recorded at 320,000. At 280,000 the nodes take 16 µs an event.
  The target of 480,000 leaves 12.5 µs even with all six cores busy.
- **Send-to-visible** was 10 to 12 ms, as before, and acknowledgment p99.9 was 9 to 10.5 of that. The ratio fell because the peer's tail did.

## Commit 7d1132ec

Three alternated rounds of `compare.py --warm-up 20` on an idle 32-core machine. No run had a violation. Windows were 15 s, or 10 s at high rates.

| figure | peer | freshpipe | ratio | target |
| --- | --- | --- | --- | --- |
| send-to-visible p99.9 with a 5x replay, ms | 46.8; 113.9; 84.4 | 10.1; 11.6; 9.7 | 8.4x; **4.6x** in round 1 | 8x |
| replay of 24 million events, thousand/s | 704; 859; 907 | 5,542; 4,452; 5,523 | **6.4x** | 10x |
| read p99 meanwhile, ms | 3.74; 4.98; 6.53 | 2.35; 3.27; 2.58 | **1.9x** | 3x |
| highest valid live rate, thousand/s | 80; 120; under 120 | 210; 210; 210 | **1.75x** the peer's best | 3x |

A rate is valid with a replay of 4.9x. The peer nearly held 160,000, which would give 1.3x.

| system | thousand events/s (replay multiple in each round that tried it) |
| --- | --- |
| peer | 80 (5.67; 4.87), 100 (5.07), 120 (5.37; 4.00), 140 (3.78), 160 (4.88), 200 (2.88; 4.00) |
| freshpipe | 160 (5.60; 6.34; 5.48), 210 (5.71; 4.92; 5.91), 260 (3.47; 2.80; 4.86), 320 (0.13; 0.79; 0.17) |

- `large` and the high rates ran side by side, on separate CPUs and one disk. `paced` was measured after them.
- The peer had 60 partitions for `large`, and otherwise 6. Its first round had 81 s of steal time; the other runs had at most 20.
- The peer's first rate of a round replayed worse than its second in two rounds, so its warm-up is probably too short.
- At 260,000, 0, 0.33% and 0 of freshpipe's decisions were not fresh. At 320,000, 68 to 100% were not, and the generator's five CPUs were saturated too.

## With the peer's best partition count

**Only the replay of 4 million events meets its target.** This is commit a3ab5a7, with fsync, equal replay caps and both replays at `SCHED_IDLE`.
Each ratio is of medians, against the better of the peer's two columns. No run had a violation.

| figure | peer, 6 partitions | peer, 60 partitions | freshpipe | ratio | target |
| --- | --- | --- | --- | --- | --- |
| send-to-visible p99.9 with a 5x replay, ms | 73.5; 88.0; 71.0 | 187; 169; 251 | 20.1; 19.2; 21.4 | **3.7x** | 15x |
| replay of 4 million events, thousand/s | 306; 274; 355 | 268; 339; 409 | 2,423; 2,527; 2,479 | 7.3x | 7x |
| of 24 million | 531; 545; 815 | 1,112; 860; 1,009 | 6,409; 7,908; 7,416 | **7.4x** | 10x |
| read p99 during the replay of 4 million, ms | 18.5; 9.9; 11.7 | 17.5; 17.2; 19.1 | 5.4; 4.7; 4.6 | **2.5x** | 10x |
| of 24 million | 8.3; 4.6; 5.0 | 11.5; 7.2; 5.8 | 4.6; 3.7; 4.1 | **1.2x** | 10x |
| highest valid live rate of those tried, thousand/s | 80; 80; 100 | | 120; 120; 80 | **1.5x** | 2x |

```sh
C="bench/peers/compare.py --duration 15 --warm-up 20"
$C --load-cpus 6-7 --peer-partitions 60 paced small large
$C --load-cpus 6-7 --only peer paced small large
$C --only peer 60000 80000 100000; $C --only freshpipe 80000 120000 160000
```

- The first five rows ran on two 8-core virtual machines, with 6 CPUs for the servers and 2 for the load. Both generators were 1 to 5 ms late at p99,
  which counts in every read. freshpipe alternated with the 60-partition runs. **The 6-partition runs followed them** on the same machines.
- The last row needs a larger generator, so it alternated on a shared 32-core machine with a load average of 8 to 25. The peer's highest rate tried was 100,000.
  Three later runs of freshpipe at 160,000 had 10 to 15% of decisions late. An earlier one had 0.06%, but its replay reached only 1.9x with 1.5 cores
  idle, and its event loops used 0.8 core each. Admission probably takes the loop's own delay for the replay's.
- In one early round, the peer's best send-to-visible p99.9 was 79, 56, 79 and 121 ms with 3, 6, 12 and 60 partitions. With 3, its replay missed 5x.
- Two faults of the harness had favored freshpipe. Retention by partition deleted the preloaded events when there were few partitions. And each replay
  subtask had its own cap, so the busiest partition finished alone.

## With equal replay priority

The later sections ran the peer's replay at normal priority. With both at `SCHED_IDLE`, **freshpipe's lead in read p99 is gone.**
This is commit 7085f72, with one run of the peer between two of freshpipe, so it is short of three alternated runs. Another cluster
ran on other CPUs and tmpfs for much of the time.

```sh
bench/peers/compare.py --duration 15 --warm-up 20 --rounds 1 --large-history-events 100000 paced small
```

| system | replay | replay, thousand/s | send-to-visible p99.9, ms | read p99, ms | cores |
| --- | --- | --- | --- | --- | --- |
| peer, 1 producer | 5x | 24.8 (invalid) | 89.3 | 1.28 | 3.71 |
| peer, 6 producers | 5x | 6.7 (invalid) | 96.4 | 3.59 | 5.36 |
| freshpipe | 5x | 47.6; 48.9 | 11.4; 11.8 | 2.03; 1.33 | 2.19; 2.23 |
| peer | 4 million | 597 | 177.2 | 2.81 | 5.10 |
| freshpipe | 4 million | 4,498; 4,498 | 17.8; 21.1 | 3.03; 3.05 | 4.81; 4.77 |

The ratios are 7.6x for send-to-visible (target 15x), 7.5x for the uncapped replay (7x) and 0.9x for read p99 during it (10x).
At that priority the peer's replay does not reach 5x. With `--peer-partitions 6`, its live job did not process the preloaded
events within the script's 60 s, so there is no figure for fewer partitions.

## Problem

The targets are four ratios against the usual stack, on the same 6 cores with fsync. Two are met. The replay rate is met
only with the larger history, and the live rate is missed.

| figure (median of 3 alternated runs) | peer | freshpipe | ratio | worst round | target |
| --- | --- | --- | --- | --- | --- |
| send-to-visible p99.9 at 9,000 events/s and a 5x replay, ms | 110.3 | 10.1 | 10.9x | 8.1x | 4x: met |
| unthrottled replay of 4 million events, million/s | 0.84 | 3.92 | 4.7x | 3.9x | 5x: missed |
| the same, 24 million (busy machine) | 1.11 | 7.69 | 6.9x | 6.4x | 5x: met |
| read p99 during the replay of 4 million, ms | 16.1 | 2.35 | 6.9x | 5.7x | 5x: met |
| the same, 24 million (busy machine) | 29.1 | 2.70 | 10.8x | 7.1x | 5x: met |
| highest live rate with a 5x replay (the one round on an idle machine) | 220,000 | 385,000 | 1.75x at most | under 1.5x (busy machine) | 2x: missed |

## Method

The idle machines had 32 vCPUs of an AMD EPYC (family 25) and one virtual disk, with servers on CPUs 0-5 and the load on
6-21. The busy machine (family 26) had other work on two thirds of its vCPUs, and on its disk. All traffic was on loopback, and
freshpipe had its default settings. Windows are 15 s, so a send-to-visible p99.9 depends on about 8 of 7,500 probes.

```sh
C="bench/peers/compare.py --duration 15"
$C --warm-up 20 paced small    # commit 58b0b62, idle machine
$C --warm-up 20 large          # commit 58b0b62, busy machine
$C limit                       # commit d888b16: one round on an idle machine, the others on the busy one
```

The systems differ:

- The peer folds a replay from one replica in the page cache, into one store. freshpipe folds it from segments on disk, and copies
  the rows to two more replicas. The rates count each event once.
- Both start a new replay when one ends, and the gap counts. That costs both far more with 4 million events than with 24.
- freshpipe's replay also covers the live events so far, and a finished partition then follows the live stream.
- At high rates the peer has 3 producers, a linger of 400 ms, sink intervals of 100 ms and 1 s, and 6 replay threads. With one
  producer, its generator could not send 240,000 events/s. Its 5x figure at 9,000 is the better of two settings in each round.
- The peer's JVMs warm up for 40 s, then run several scenarios, each after 6 s more. freshpipe starts new JVMs for each.
- Both read at a fifth of the event rate, and send 500 probes a second at every rate.
- The peer checks only probe counts, and gives no staleness bound.

## At 9,000 events/s

Latencies are in ms. No run had a violation, a send error or a decision that was not fresh.

| system | replay | replay, thousand/s | send-to-visible p99.9 | read p99 | ack p99.9 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| peer, 1 producer | 5x | 44.9; 44.9; 45.0 | 81.6; 165.8; 180.0 | 2.4; 3.0; 2.6 | 77; 164; 173 | 2.9; 3.3; 3.3 |
| peer, 6 producers | 5x | 44.9; 45.0; 45.1 | 94.5; 110.3; 155.4 | 15.4; 13.5; 20.3 | 80; 108; 116 | 5.1; 5.1; 5.3 |
| freshpipe | 5x | 49.2; 47.8; 49.2 | 10.1; 9.7; 10.7 | 1.1; 1.1; 1.4 | 8.7; 9.6; 10.2 | 2.2; 2.4; 2.5 |
| peer | 4 million | 843; 954; 800 | 154; 198; 267 | 16.1; 13.7; 18.7 | 126; 190; 235 | 5.0; 5.1; 5.3 |
| freshpipe | 4 million | 3,922; 3,758; 4,512 | 17; 22; 15 | 2.4; 2.4; 2.2 | 17; 20; 14 | 5.1; 5.3; 5.1 |
| peer (busy machine) | 24 million | 1,250; 1,110; 946 | 262; 344; 252 | 29.1; 32.1; 23.4 | 252; 332; 226 | 5.6; 5.7; 5.4 |
| freshpipe (busy machine) | 24 million | 8,037; 7,692; 7,670 | 38; 22; 24 | 2.5; 2.7; 3.3 | 37; 19; 23 | 5.5; 5.5; 5.4 |

## The highest live rate

A rate passes with 98% of the acknowledgments and of a 5x replay, and a send-to-visible p99.9 under 2 s. The peer rises in
steps of 20,000. freshpipe starts at twice the peer's best rate, and steps by a quarter of that best rate.

| machine | system | events/s | replay | send-to-visible p99.9 | read p99 | cores | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| idle | peer | 220,000 | 5.0x | 577 | 23 | 4.8 | passed |
| | peer | 240,000 | 4.85x | 560 | 26 | 4.8 | failed |
| | freshpipe | 385,000 | 5.5x | 316 | 61 | 5.5 | passed |
| | freshpipe | 440,000 | 0.01x | 10,450 | infinite | 5.6 | failed |
| busy | peer | 140,000 | 5.0x | 729 | 41 | 5.0 | passed |
| | peer | 160,000 | 4.75x | 853 | 85 | 5.2 | failed |
| | freshpipe | 245,000 | 5.3x | 222 | 24 | 4.9 | passed |
| | freshpipe | 280,000 | 4.6x | 558 | 62 | 5.4 | failed |
| busy | peer | 180,000 | 5.0x | 867 | 66 | 5.3 | passed |
| | peer | 200,000 | 4.3x | 1,126 | 109 | 5.1 | failed |
| | freshpipe | 315,000 | 5.3x | 428 | 48 | 5.4 | passed |
| | freshpipe | 360,000 | 0.01x | 11,370 | infinite | 5.5 | failed |

**These three rounds favor freshpipe.** The peer's replay was capped at 5x and freshpipe's at 6x, so only freshpipe could
make up for the gap between two replays. The peer failed only by its replay rate, at 240,000 narrowly and with a core idle. The script now
caps both at 6x. One round with that, on the busy machine, gave the peer 200,000 (5.6x replay; 2.6 s of visibility at
220,000). freshpipe failed at 400,000, 350,000 (4.5x replay) and 300,000 (4.0x), and the round was stopped there. So the
ratio with equal caps was under 1.5x, and has not been measured on an idle machine.

No run had a violation. At 385,000 events/s, 28,276 of 1,155,000 decisions missed their 50 ms deadline or were otherwise not
fresh. On another idle machine, an earlier commit passed 300,000 with 303 such decisions, and reached only 4.1x at 380,000.
freshpipe's limit is the CPU; see [the profile](live-path.md).

## Earlier results

At commit `88f1ba6` the ratios were 4.05x (87.9 against 21.7 ms), 3.9x (1.00 against 3.92 million/s), 2.6x (11.7 against 4.4 ms)
and at most 1.2x (180,000 events/s with `static-rate`). That machine was another one, and its peer replayed faster. So the replay
ratio with 4 million events rose while freshpipe's own rate did not.

One earlier set ran two scenarios at once on separate CPUs and one disk. Its results varied by up to 4x.
