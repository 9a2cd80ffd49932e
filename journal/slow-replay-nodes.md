# Why a fifth of the nodes replayed slowly

## Problem

In [two runs on 100 machines](paced-cluster.md), half of the nodes had replayed the card view after 381 and 388 s. But 90% had after 458 s with d00a674b,
and only after 722 s with b098b0db, where a mean node had 0.51 core idle. The figures here come from those runs' recorded metrics. Nothing was run again.

## Where the time went

Of the 19 nodes that took over 600 s, 16 are among the 23 with ids 80 to 100, 1 and 2. These are neighbors in the placement, where a node shares its partitions with about eight others.
The figures cover each node's own replay of the card view's version 3.

| | d00a674b: the other 77 | those 23 | b098b0db: the other 77 | those 23 |
| --- | --- | --- | --- | --- |
| Median time, s | 381 | 411 | 371 | **702** |
| Allowance, cores | 0.50 | 0.47 | 0.48 | 0.38 |
| Samples with the allowance at its minimum, % | 9 | 10 | 9 | 15 |
| Replay workers, cores | 0.43 | 0.40 | 0.41 | **0.33** |
| The loop; sealing; stolen | 0.38; 0.03; 0.14 | 0.38; 0.03; 0.17 | 0.39; 0.04; 0.11 | 0.41; 0.05; 0.15 |
| Idle | 0.40 | 0.40 | 0.41 | 0.39 |
| Replays that shared the workers | 2.4 | 2.5 | **1.8** | **2.6** |

Three causes multiply:

1. **Those nodes had a fifth less CPU time for replays.** Six of them lost 0.17 to 0.28 core to the hypervisor, and node 80 lost 0.87. Its neighbors took its leaderships.
   A fold can move only to a replica of its partition, so the other nodes could not help.
2. **A record cost 13 to 21% more on all nodes.** A regression of CPU time on progress gives 179, 71 and 29 ns for card, device and merchant, against 149, 63 and 24.
   This is probably the machines: builds up to d00a674b cost 1.04 to 1.33 times as much on other sets. The two builds were not timed on one machine.
3. **Replays share the workers equally, and the benchmark restarts each one when its slowest nodes finish.** So the slowest nodes always run nearly three, and the card view gets a third of their time.
   The others finish the cheap replays early, and give the card view over half. That kept the median at 388 s despite the second cause.

## Wrong guesses

- **That replays left half a core idle.** In 27% of the samples, a node had finished all of its replays. With one running, it had 0.40 idle in both runs, of which [the ceiling](cpu-headroom.md) reserves 0.30.
- **That the slow nodes waited for copies, or had more replicas.** Their workers ran throughout, and their median was 61 replicas against 60.
- **That a change to admission or to priorities caused it.** The admission controller is the same in both builds.

## Not changed

The last node finished at 1.1 times the 90% mark, within the target of 1.2.

| option | why not |
| --- | --- |
| The oldest replay first | It would shorten this tail, and lengthen the cheap replays by as much. A fixed set of replays ends no sooner, and a short one would wait hours behind a long one. |
| A higher ceiling | [Without one](operating-targets.md), the tail of the bound more than doubled for 6% more replay. Context age already misses its target. |
| Folds on nodes without the partition | The history would cross the network, whose tunnel already takes half a core. |

## Capped replays on six cores

Replays that reach only 4.7 to 4.9x at factor 7 with `--decide` have another cause, since three nodes hold all partitions. Of 18 runs on a quiet machine
([three loads of `kestrel.yaml`](../docs/benchmarks.md#three-nodes-beside-040), and [three of `card-only.yaml`](peer-comparison.md)), seven missed 5x. They are exactly the seven with late decisions.

By the code, a saturated loop's lateness and backlog take the allowance to its minimum, whatever CPUs are idle. The cap saves up 0.5 s, so a longer dip is never made up.
That was not traced in those runs. Admission is unchanged, since replays must yield to a late live path.
