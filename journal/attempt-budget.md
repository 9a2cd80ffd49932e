# Three frames a decision, and one budget for the rest

**Problem.** With 80 clients, a decision of three keys cost 4.4 to 5.1 frames. Slow answers caused hedges and requests for clocks, which slowed the nodes further.
Only 0.16 of 0.82 hedges a decision won.

**Model.** `ManyClientsModel` runs 80 real routing cores in virtual time, at 600 decisions a second for each node. A node spends a fixed time on each frame, stalls for 30 ms on average,
and has proofs of 20 to 70 ms. It shows the collapse: with 250 µs a frame, which the reads alone load to about 40%, the old client made 74% of the decisions late.
All figures below are single runs of one seed, over 15 s.

## Design

| rule | why |
| --- | --- |
| A client asks for a clock only if its contacts are over an eighth of `maxStaleness` old, instead of 45 ms. | It sends a node 22 reads a second, so a third of its contacts were too old. |
| A hedge uses the readings of its decision, from the decision's start. The delay since then is added to the bound. | Each hedge asked one or two peers for new readings, so it cost up to three frames. |
| An answer is checked once the decision's other keys have theirs. | The decision waits for them anyway, and they are readings. A fast answer asked both peers because another key was slow. |
| One `AttemptBudget`: 5% of the reads, and a win pays back its cost, or twice that if its node had spare capacity. | The old budget grew with each fast first answer, so it allowed 1.5 hedges a decision however few won. |
| Each use has a share of the budget, and an overdue read's share rises with its wait. | The last hedges go to the oldest reads, and a third clock never takes a failover's. |
| No hedge goes to a node whose own answers are slow and whose loop is saturated. | The budget is for all nodes, so the hedges of a busy key kept its three nodes overloaded. |
| Clients avoid a node whose load is above a threshold that each draws between 80 and 100%. | With one threshold, all would move at once. |
| A slow answer's penalty lasts four times its delay, instead of 1 s. | After a stall of 30 ms, all clients left the node for a second, and overloaded its peers. |
| Hedges start at the 99th percentile of the round trips, instead of the 97th. | Those between them gained a millisecond or two. |
| The bound from which a replica lags is 2.5 times the mean age of a proof, and at least 150 ms. | A paced node renews its proofs less often. |

## Each change by itself

Twelve nodes. A row removes one change from the final client. Cells have the frames a decision, and the late share.

| | 250 µs a frame; stalls for 3% of the time | 250 µs; 10% | 350 µs; 3% |
| --- | --- | --- | --- |
| 0.4.0 | 4.84; 74% | 4.24; 84% | not run; 100% at 400 µs |
| **all changes** | **2.68; 0** | **3.02; 0.25%** | **2.78; 3.7%** |
| contacts of at most 45 ms | 3.24; 0.006% | 3.67; 1.4% | 3.37; 4.8% |
| a hedge takes new readings | 2.71; 0.002% | 3.69; 13% | 3.22; 15% |
| no budget | 3.03; 0.001% | 3.47; 0.44% | 4.00; 5.9% |
| penalties of 1 s | 2.63; 0 | 3.24; 1.1% | 2.79; 6.0% |
| the 97th percentile | 2.75; 0 | 3.03; 0.04% | 2.91; 4.6% |
| answers are checked at once | 2.66; 0 | 3.02; 0.16% | 2.71; 0.06% |
| hedges to any node | 2.64; 0 | 3.04; 0.36% | 2.76; 1.5% |
| no avoidance by load | 2.68; 0 | 3.03; 0.52% | 2.71; 0.44% |

In the last column the busy key's nodes are at their capacity, and a run falls into a backlog or does not: builds that differ in nothing relevant gave 0.06 to 11%. So the last three rows show no gain on twelve nodes.
On 100 nodes at 200 µs, the first form of the rule for hedge targets took the late share from 9.4 to 4.7%. The deferred check stays since it computes a bound once, and often has three clocks.

The looser contacts cost 15 ms of the median age (147 against 132), and 133 ms at p99.9 (398 against 265). In the simulator, an idle cluster of 48 and 100 nodes needs 2.69 and 2.93 frames, against 2.91 and 3.27.

On twelve two-core machines at 1.5 times their load, together with the nodes' pacing, a decision took 2.49 frames and 0.14 hedges, against 4.6 frames. The median age was 118 ms, and p99.9 of the timely decisions about 400.

## What failed

- **Every repeat in the budget.** The simulator's single faults then refused reads: retries for a view that was not ready had used up the budget, and a read with a stale answer could not ask a healthy replica.
  A failure or a stale answer on a node with spare capacity is not caused by load, so each other replica is asked once for free. Later rounds, and repeats on saturated nodes, are in the budget.
- **A reserve of 256 requests.** Eighty clients spent it within half a second of an overload's start, which queued 1.5 s of work on each node. It is now 96, and a quarter of a second's reads.
- **Treating 250 ms of silence as a failure.** A client with few requests saw each overloaded node as silent, and repeated its reads for free: 5.4 frames a decision. A saturated node now counts as slow for 3 s.

## On a hundred machines

A decision took 3.04 frames, and 2.0% were late beside a floor of 1.4%. But the quiet generators' p99 was 35 ms, against the floor's 22, and most of their late decisions took 50 to 56 ms.
The guess was a budget that the generators' own stalls had drained. With such stalls and a longer tail, the model showed the same p99, and another cause:
after a hedge had won, the other keys' answers waited up to 20 ms for the stalled node, as an optional third clock.

| 100 nodes; each row adds to the last | decisions over 35 ms, with clients that stall for 2%; 15% of the time | hedges a decision |
| --- | --- | --- |
| before | 1.06%; 1.68% | 0.090; 0.190 |
| No wait for a third clock after 15 ms, or for a tighter bound after 30 ms | 0.06%; 0.20% | 0.133; 0.212 |
| `ClientStalls`: no hedge while three nodes are silent at once, or just after a late timer | 0.04%; 0.37% | 0.112; 0.161 |
| A read is overdue 10 ms after the median, instead of 15 | 0.05%; 0.26% | 0.123; 0.202 |

The first costs 90 ms of age at p99.9 (379 to 466 ms). The last took the late share from 0.17 to 0.001% on twelve nodes that stall for 10% of the time.

## Credit that nobody had paid for

At load factor 10 on six cores, hedges exceeded decisions. The model shows that with three nodes, three clients and short stalls. A count by caller found 111,000 wins of clock hedges, against 52,000 of reads:
every answer that waited for one late reading earned credit when another arrived, although at most one had paid for it. Now only that one does.

| hedges a decision; % late | stalls of 5 ms for 25% of the time | of 15 ms | twelve nodes, 30 ms for 10%; mean of six seeds |
| --- | --- | --- | --- |
| Before | 0.61; 0 | 1.14; 5.7 | 0.40; 0.42 |
| **Only a paid request wins** | 0.53; 0 | 0.69; 0.97 | 0.39; 0.32 |
| Instead, a hedge pays back only if its read would have been overdue | 0.47; 0 | 0.87; 1.5 | |

The last rule was dropped. It also ends the early hedges that shorten p99, and those that spread the reads of shedding nodes. Real nodes at factor 10 were not measured again.
