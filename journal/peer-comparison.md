# Comparison with Kafka, Flink and Redis

## Problem

The targets are four ratios against the usual stack, on the same 6 cores with fsync. One was met, narrowly. One was met
only with the larger history, and two were missed.

| figure (median of the runs) | peer | freshpipe | ratio | target |
| --- | --- | --- | --- | --- |
| send-to-visible p99.9 at 9,000 events/s and a 5x replay, ms | 87.9 | 21.7 | 4.05x | 4x: met, within the noise |
| unthrottled replay of 4 million events, million/s | 1.00 | 3.92 | 3.9x | 5x: missed |
| the same, 24 million events (not alternated) | 1.66 | 6.13 | 3.7x | 5x: missed |
| read p99 during the replay of 4 million, ms | 11.7 | 4.4 | 2.6x | 5x: missed |
| the same, 24 million (not alternated) | 19.8 | 3.7 | 5.3x | 5x: met in 2 runs of 3 |
| highest live rate that passed, with a 5x replay | 150,000 or more | 180,000 (2 runs) | 1.2x at most | 2x: missed |

The peer's highest rate was not found: it passed 150,000 on 3.9 to 4.5 cores, and no higher rate was run. It may
be above freshpipe's.

## Method

An otherwise idle 32-vCPU AMD EPYC virtual machine with one virtual disk. Servers on CPUs 0-5, load on 6-15, loopback.
Windows are 15 s, so a send-to-visible p99.9 depends on about 8 of 7,500 probes. Commit `88f1ba6`, three rounds of:

```sh
C="bench/peers/compare.py --rounds 1 --duration 15 --warm-up 20"
$C --only peer paced small large 120000 150000
$C --only freshpipe paced small
$C --only freshpipe RATE --bench-option=--admission=static-rate   # 240000, then 180000 after it failed
```

The systems differ:

- The peer folds a replay once, from one replica in the page cache. freshpipe folds it on all three replicas, from
  segments on disk. The rates count each event once.
- Both start a new replay when one ends, and the gap counts. A peer replay of 24 million events lasts 12 to 16 s, so its
  window has at most one gap. With 4 million, the peer loses about 40% of its rate to restarts.
- freshpipe's replay also covers the live events so far. At high live rates it used the 4 million history and a cap of 6x,
  and had to reach 5x; the peer used the 24 million history and a cap of 5x.
- At high live rates freshpipe used `static-rate`, which schedules replay as the peer does. Elsewhere it used the default.
- The peer's JVMs warm up for 40 s, then run all scenarios, each after 6 s more. freshpipe starts new JVMs for each scenario,
  which load the history and warm up for 20 s.
- The peer checks only probe counts, and gives no staleness bound. Its 5x figure is the better of two settings in each round.

## Every alternated run

Latencies are in ms. No run had a violation, a send error or a refused write.

| system | scenario | acknowledged/s | replay, thousand/s | send-to-visible p99.9 | read p99 | ack p99.9 | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peer, 1 producer | 5x | 9,001; 9,005; 8,990 | 44.9; 44.9; 45.1 | 87.9; 157.4; 129.5 | 1.3; 1.5; 1.7 | 82; 151; 121 | 2.9; 2.9; 3.1 |
| peer, 6 producers | 5x | 8,993; 8,997; 8,997 | 44.9; 45.0; 44.9 | 94.8; 79.3; 97.0 | 11.9; 5.9; 7.4 | 81; 69; 87 | 5.1; 5.0; 5.1 |
| freshpipe | 5x | 9,000 each | 48.2; 48.4; 47.3 | 22.0; 21.7; 20.3 | 1.8; 1.5; 1.3 | 22; 21; 20 | 1.6; 1.4; 1.3 |
| peer | 4 million | 8,996; 8,987; 9,013 | 965; 1,078; 1,005 | 145; 196; 138 | 11.9; 11.7; 8.5 | 132; 140; 132 | 5.2; 5.2; 5.0 |
| freshpipe | 4 million | 9,000 each | 3,921; 4,097; 3,666 | 35; 37; 36 | 4.6; 4.3; 4.4 | 34; 34; 35 | 4.9; 5.0; 4.9 |
| peer | 24 million | 9,004; 8,990; 8,990 | 1,948; 1,657; 1,528 | 171; 152; 161 | 18.6; 20.2; 19.8 | 153; 143; 136 | 5.5; 5.3; 5.2 |
| peer | 120,000/s | 119,248; 119,808; 120,354 | 600; 609; 600 | 333; 328; 326 | 11.3; 8.8; 9.6 | 335; 287; 298 | 3.8; 3.8; 3.5 |
| peer | 150,000/s | 149,740; 150,079; 148,061 | 751; 749; 751 | 437; 322; 417 | 13.8; 7.1; 11.4 | 434; 311; 412 | 4.4; 3.9; 4.5 |
| freshpipe | 180,000/s | 180,000 each | 1,086; 1,055 | 152; 165 | 31.1; 22.7 | 137; 152 | 5.1; 5.1 |
| freshpipe | 240,000/s, failed | 240,000 | 113 | 11,150 | 149.5 | 429 | 4.8 |

At 9,000 events/s every freshpipe decision was fresh. At 180,000, 619 and 12 of 540,000 were not; at 240,000, 291,788
of 720,000.

## An earlier set, of freshpipe alone

Commit `318ca62`, on another machine of the same type, with a 15 s warm-up and the default admission policy. The peer did
not build in this set: JDK 17 rejected the repository's `.mvn/jvm.config`. To save time, the two high rates ran on CPUs 16-21
while the unthrottled replays ran on 0-5, on the same disk. That was a mistake, since the results vary by up to 4x. These are
the only runs of freshpipe with 24 million events. No run had a violation, and all events were acknowledged.

| scenario | replay, thousand/s | send-to-visible p99.9 | read p99 | ack p99.9 | cores | not fresh |
| --- | --- | --- | --- | --- | --- | --- |
| 5x, run alone | 45.9; 46.8; 46.7 | 19.6; 27.3; 30.1 | 1.5; 3.6; 3.7 | 20; 26; 30 | 1.2; 2.0; 2.3 | 0 |
| 4 million | 3,337; 2,325; 1,953 | 54; 69; 90 | 4.7; 11.9; 10.5 | 50; 69; 86 | 4.9; 5.1; 4.8 | 0 |
| 24 million | 3,628; 6,448; 6,128 | 80; 33; 30 | 14.4; 3.6; 3.7 | 70; 30; 30 | 5.3; 5.4; 5.4 | 0 |
| 150,000/s, 1 of 3 passed | 576; 898; 646 | 889; 78; 874 | 115; 11; 119 | 265; 71; 416 | 5.4; 4.8; 5.5 | 51,527; 0; 53,994 |
| 240,000/s, none passed | 1,023; 0; 3 | 1,371; 14,870; 1,451 | 176; 477; 197 | 980; 1,905; 554 | 5.6; 5.5; 5.6 | 89,733; 530,657; 313,478 |

## Where the misses come from

No profile was taken. These are inferences from the figures above.

- **Replay rate.** Folding on three replicas triples the work: 6.1 million events/s is 18 million folds a second, about
  290 ns of server CPU each, against the peer's 3 µs an event. A version of 4 million events takes 1.1 s, of which 0.7 s is
  folding at that rate. Folding on one replica and copying the rows is the largest gain left.
- **Read p99.** It is 1.5 ms beside a 5x replay and 4.4 ms beside an unthrottled one, when 5 of the 6 cores are busy.
- **Live rate.** The generator was not the limit: its lateness p99 was 2.5 ms in the run that failed. Acknowledgments kept up at
  240,000 events/s, but visibility and replay did not. In two runs the servers were CPU-bound at 5.6 cores. The two runs with
  a visibility of over 10 s are unexplained, and one of them used only 4.8 cores.
- **The peer is faster here** than when the targets were set, on a shared host: 88 ms against 200-320, and 1.7 million
  events/s against 0.8-1.0.
