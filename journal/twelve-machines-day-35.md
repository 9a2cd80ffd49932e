# Twelve machines on day 35

## Problem

100 two-core machines must hold the targets on full rows. Twelve have to hold them first. The first runs did not; [later ones](#after-the-changes) come close.

**Conditions.** Twelve 2-core, 8 GiB virtual machines with TLS, default settings and the systemd unit's CPU weight. Ten
generators each have a machine, a producer and a decision client. Traffic passes a user-space tunnel that takes about 0.45 core
of a node's machine, and the host steals 0.1 to 0.2. One machine with 0.35 to 0.5 of steal time was replaced after the third run.
Each row is one run, and none had a violation. Times are in ms.

| build and load | measured | late decisions | age p50; p99.9 | read p99 | acknowledgment p99.9 |
| --- | --- | --- | --- | --- | --- |
| 3c3ed98: bases on disk; 10% density; [alternating allowances](cpu-headroom.md) | 240 s | 0.51% | 47; infinite | 42 | 519 |
| d117900: late-event index and hedge budget; no replay, but probes of each resource | 120 s | 0.011% | 26; 103 | 23 | 128 |
| with cheaper node reports; alternating CPU ceilings | 180 s | 0.020% | 39; 335 | 27 | 388 |
| c183ab9: lazy chains and shared heartbeat; UUID keys; uncapped replays | 300 s | 0.16% | 41; infinite | 34 | 543 |
| b4bbb23: UUID keys; two one-feature replays, a restart and an emptied node | 480 s | 0.90% | 51; infinite | 49 | 1,085 |
| a23a557: uncapped replays, two promotions and a power loss | 900 s | 0.19% | 44; infinite | 33 | 739 |

All but the first had 4% density. The fourth run's first minute overlapped the JIT compiler, which takes 0.3 core for two minutes.

## What the last run shows

1. **Promotions cause three quarters of the late decisions:** 8,959 of 12,175 fall in the three seconds at each of the two.
   A `READY` version has no cached rows, so the likely cause is that each busy key's first read waits for a background fold of
   its chain. That was not traced. Next: load the keys that the active version has cached, and let `promote` wait for them.
2. **A cold cluster cannot take the full load at once.** Writes were refused during the first 50 s of the warm-up, in which
   replays start too. No run separates the cold JVMs from the replays. Those writes have unknown outcomes, which probably
   explains why the checker left 752,000 value checks undecided, nearly all at the generator with the hottest keys.
3. **Live work leaves replay 0.13 to 0.29 core.** The event loop takes 0.49 to 0.57, and sealing and merges 0.10 to 0.18. The card
   view reached 78x, so 30 days would take about 9 hours beside two other replays. The thin history overstates that: the last 25
   hours, with all 20 features, are nearly half of its records.
4. **A restart took 78 s,** and 66 s with UUID keys, against 24 s on two loopback cores. The JIT compiler, the tunnel and the
   fold of up to 10 minutes of history share two cores.

## One changed feature

In the fifth run, a changed 24-hour `sum` was `READY` after 141 s. A changed 24-hour `count_distinct` was at 60% after 6.5
minutes, during which one node restarted and another was emptied. Peak resident memory was 6.4 GiB.

## An emptied node

It did not become ready in 240 s. It copied 19 GB of history as recovery work, at about 80 MB/s, until its 24 GB disk was
full, and meanwhile only 16 of 60 card bases. Recovery shares time by job, so 60 partitions' copies outweigh three views'.
Why about five old segments of each partition counted as urgent is not known. Hard links make a node's history 100 GB here,
so the complete repair could not have fitted.

## Leadership

Without a fault, each node made up to 60 `faster_link` transfers in the first four minutes of the fourth run, and took them back.
After the rule required a persistent delay, the last run had none. One node still gave up its 20 leaderships once, for a lost quorum.

## Found by 100,000 seeds

Ten seeds failed a progress check on a23a557, and none on 3395fc9.

- Nine: a paused replay kept its chains, which nothing merges, so backfill stayed blocked. It now releases them under a backlog.
- One: a backfill batch was admitted whatever its size, and its ids filled a tiny table, which stopped live writes. Two wrong
  guesses came first, a follower's margin and a lost reservation in the pacer. A trace of the appends showed the cause.

## After the changes

Warm rows, [a touched heap, fewer objects and earlier hedges](read-tail.md), [dense replay](dense-replay.md) and
[operating targets](operating-targets.md) followed. The runs below are of 596d14c, in this order, on other machines, with true
density for all 35 days. Generators had 4 cores. Each run measured 100 s after a 70 s warm-up from a cold start, with 721,265
decisions. None had a violation, an undecided answer or a refused write.

| replays | card; device; merchant, times live | late | age p50; p99.9 | read p99 | acknowledgment p99.9 | most steal time on a node, cores |
| --- | --- | --- | --- | --- | --- | --- |
| capped at 360x | 336; 361; 367 | 0 | 23; 79 | 14.3 | 128 | 0.12 |
| none | | 2 | 20; 140 | 11.4 | 213 | 0.68 |
| none | | 41 | 21; 107 | 13.0 | 168 | 0.72 |
| uncapped | 602; 1,392; 4,267 | 0 | 24; 78 | 14.2 | 118 | 0.17 |
| capped | 343; 361; 366 | 64 | 22; 90 | 13.6 | 136 | 0.19 |
| none | | 0 | 20; 68 | 12.9 | 110 | 0.26 |
| capped | 338; 361; 367 | 13 | 24; 92 | 17.3 | 142 | 0.21 |

- Replays started half finished and none was promoted, so `bench` marks those runs invalid. The capped card replay also stayed 5 to 7% under 360x.
- The idle echo's p99 was 11 ms, so the uncapped run meets the read target. The last capped run would not.
- By medians, replays cost nothing, but two of the three controls had a node with heavy steal time. **Against the quiet control, context age
  is 1.16 to 1.35 times as high, and acknowledgments 1.16 to 1.29,** so the target of 1.25 is not shown. The
  [100 machines](hundred-machines-day-35.md) were started after the first four runs, before that control existed.
