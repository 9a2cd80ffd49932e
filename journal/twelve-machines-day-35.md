# Twelve machines on day 35

## Problem

100 two-core machines must hold the targets on full rows. Twelve have to hold them first. They do not yet, so no larger run was made.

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
