# Stalling machines

## Problem

A hypervisor stops some machines again and again for 50 to 1,000 ms. A read hedges around that, but a write, a proof and a decision with `write` wait for their leader.
In the [15-minute run](paced-cluster.md) on 100 machines, a typical node lost 0.07 core to steal time, and over 30 nodes lost 0.9 core or more in their worst hundredth of the run.
The only rule that answered was the one for a [saturated loop](leadership-under-load.md). It needs 80% load for 3 s, and then takes 10 s. A node whose stalls caused elections got its leaderships back 2 s after each.

## Rule

`StallDetector` takes each tick's lateness, less three times the loop's own CPU time and 10 ms. Heartbeats carry the sum of the last 20 s.

| part | why |
| --- | --- |
| The loop's CPU time does not count. | A busy key would take that lateness to the next node, and drive all of its leaderships away too. |
| The longest stall of the window does not count. | One pause predicts no other, and is over when it is measured. |
| The rest must exceed three times the peers' median by 200 ms. | Fewer than half of the nodes can qualify. Moving 20 leaderships away and back delays writes about as much as 200 ms of stalls, by estimate. |
| All leaderships leave at once, to followers with a third of the stalls and spare capacity. | Unlike load, stalls do not shrink with each leadership that leaves. |
| The node takes none, and campaigns last, until it is under half of that threshold. `LeadershipBackoff` counts the period. | A first return takes at most 22 s, and later ones 30 s to 4 minutes more. |

In `StallingMachineTest`, a node with a quarter of its time leads nothing after 1 s, one with two stalls of 60 ms a second after 6 s, and one with longer stalls after the second or third. Three equally stalling nodes make no such transfer in two minutes.

## On real processes

Three nodes with TLS on six cores had the nominal load with `--decide`. For 30 s, one was stopped about once a second for 50 to 1,000 ms, mostly under 100. The builds alternated on a quiet machine.

| | late of 54,000 | the same after the first 10 s | acknowledgment p99, ms |
| --- | --- | --- | --- |
| without the rule | 3,054; 2,408; 2,609 | 2,322; 1,719; 1,890 | 333; 295; 290 |
| with it | 499; 510; 515 | 0; 0; 0 | 62; 59; 75 |

On twelve machines that `--decide` overloaded, a node with 0.6 core stolen kept half of its leaderships for 40 s, since those followers had no spare capacity.

## A saturated node seemed to stall

The first rule subtracted the loop's CPU time only once. On 100 machines with `--decide`, it made 758 transfers in 270 s, which caused most of 713 returns. The medians of its 62 episodes:

| | the node that yielded | its successors |
| --- | --- | --- |
| Stalls of 20 s, at the transfer; in the 20 s after it | 499; 97 ms | 64 ms after it |
| Cores stolen, before; after | 0.16; 0.10 | 0.09 after it |
| The loop's load before | 0.83 | |

Only 8 of the 62 still met the rule afterwards. So those stalls were a backlog's waits in the run queue, and they followed the leaderships: 301 that had just moved for stalls moved on, for stalls or overload.

| on 100 other machines, one run each | transfers for stalls | all transfers in the measured time | late at quiet generators; the floor, % |
| --- | --- | --- | --- |
| The first rule | 1,147 in 270 s of load | 1,137 | 5.6; 3.6 |
| A threshold of 2 s instead of 0.2 | none in the measured time | 405 | 7.1; 7.8 |
| **A loop that keeps a third of a CPU does not stall** | 0 in 270 s of load | not comparable | not comparable |

The floor moved more than the late share did, so these runs show no gain or loss from those transfers. The last build differs in much else. It keeps the threshold of 0.2 s for a machine that really stops, where the transfers did pay.

## Not built

| option | why not |
| --- | --- |
| Steal time from `/proc/stat` | It misses quotas and other processes, and cannot tell many short gaps from one long one. |
| An exponential mean | After a bad minute, it would keep the leaderships away for several more. |
| A lower `LeaderEligibility` | An impairment wakes all idle replicas, which a node that is short of CPU time can least afford. |
