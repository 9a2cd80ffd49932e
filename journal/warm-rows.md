# Promotion without late decisions

## Problem

On [12 machines](twelve-machines-day-35.md), each promotion made 3,300 to 5,600 decisions late. The guess was that a version
which nothing has read has no cached rows, so that each busy key's first read waits for a fold of its whole chain.

## What the traces showed

That was one of three causes. Each figure is from one run on day 35, with uncapped replays.

1. **Cold rows.** On three loopback nodes, 6 to 29 reads on one node waited for a worker after a promotion, and no decision
   was late. With preloads, none waited. On 12 machines, the merchant view's promotion then had 1,086 late decisions instead of
   3,323. That build had other changes too.
2. **Deoptimization.** A process's first promotion takes branches that the JIT compiler has never seen, such as an inactive
   version before the active one in the catalog. `-Xlog:deoptimization` showed about 70 discarded methods within a second. On
   the 12 machines, the compiler threads then took 0.52 core, while the event loop's own CPU time did not rise. With lower
   inlining limits, a node discarded 25 methods, and compiled for 0.4 s in all.
3. **Full memory.** Reads from disk had filled the row cache, so the new version's preloads were skipped. Its bases, although
   small and busy, had no way into memory either, since other active bases held all the space.

## Design

[The manual](../docs/rows.md#warm-rows) has the rules.

| choice | alternative | why |
| --- | --- | --- |
| A key is busy by the size of its chain. | Copy the keys of the active version's cache. | It needs no link between groups, and also covers a first version, a restart and a replica that no client prefers. |
| Preload only rows that a read would wait for. | Preload whatever a read would cache. | The others are answered on the event loop. |
| A load repeats while many updates arrive. | Fold them on the event loop. | At 12,000 events a second, a load of 300 ms would leave 3,600 updates for one step. |
| Rows stay warm once they are. | Report every pending preload. | Keys become busy all the time, so `promote` would rarely find a large cluster warm. |
| Bases compete by reads a byte. | Evict the largest, and load only into free space. | Cause 3. |

## Results with full memory

Three two-core, 8 GiB machines with TLS ran `kestrel.yaml` with UUID keys, at 4% history density. Partitions, keys and rates
were 1.2 times the nominal ones, as on six nodes that have lost one. The active bases took 4.1 GiB of a 3.9 GiB `memory_limit`.
No node was really lost, so repair's own memory is not included. The builds differ in other changes too. No run had a
violation, and none promoted the card view, so `bench` marks them invalid.

| build | late decisions at each promotion | all late | context age p99.9 | peak resident memory |
| --- | --- | --- | --- | --- |
| preloads share one limit; heap up to 35% | 0; 315; about 2,000 | 2,377 of 1,035,924 | infinite | 6.85 GiB |
| cause 3 fixed; a load wakes one worker; heap up to 30% | 1; 20; 0; 0; 7; 0 | 93 of 1,554,497 | 98 ms | 6.51 GiB |
| **images within 96% of the limit** | 12; 0; 0; 0; 0; 0 | 80 of 1,554,497 | 97 ms | 6.41 GiB |

A promotion is still visible: in the five seconds of three of them, context age p99 reached 112 to 195 ms, against about 50 otherwise.

## Failures

- **Without uncommon traps** (`-XX:PerMethodTrapLimit=0`), a node had 79 deoptimizations instead of 741. One run suggested
  that this was free. Three more showed 5 to 15% more CPU time on the event loop, so it is not used.
- **The first wait for a base had no timeout.** Three simulator seeds with a tiny `memory_limit` never became `READY`, because
  active bases load first and were loaded without end. Planning had counted their bytes, and eviction their whole pages.
- **Replicas that feed index nodes preloaded rows** that nothing reads. An existing test caught it.
- **Each load woke all four workers.** At about 300 loads a second, the wake-ups cost 0.044 core, as much as the loads.
