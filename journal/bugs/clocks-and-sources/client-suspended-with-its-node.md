# A client that was suspended with its node got a fresh answer

**Found by** a review of [the first fix for suspensions](suspended-node-answers-fresh.md), and shown in the simulator.

| how it showed | cause |
| --- | --- |
| A Java client in a container got `FRESH` from a node of the same virtual machine, after both had stopped for 5 s. A client of the previous release did too. | The client guessed from addresses which nodes share its machine, and asked only those for a clock check. |
| A resumed node's `STALE` bound was 2.001 s after a suspension of 5 s. | An unverified bound was only raised above the budget, and one above the budget was never checked. |
| An index node was `FRESH` on the word of a replica that had been suspended with it. | Their `machine` differed, as it does by default in containers. |

## Fix

No party can know which clocks stop with its own. So the node applies `ClockCheck` to every session read, and the client no longer guesses. That
also removes the routing field of [the fix for colocated nodes](colocated-node-answers-fresh.md). An answer has a finite bound in two cases:

- The proof instant is after the read's arrival, so the bound is true at that instant.
- A replica on another machine has echoed the arrival, and its clock has counted no more time since the proof than this node's. An index node
  needs a second replica's echo. The bound is then true at the echo, unless two of the partition's three replicas were suspended together.

Any other answer has `UNPROVEN_BOUND_NANOS`, which is 50 years, and an error that says why. A node that reaches no peer is in the same state after a
suspension of any length as after none, so no lower bound is provable. `on_stale=mark` still returns the features.

| option | why not |
| --- | --- |
| Omit the bound. | Programs of the previous release may assume that a `STALE` result has one. |
| Fetch the echo with the next flush, as before. | Each side would wait for its flush. `CommitPoller` sends at once, is paced, and exists in the previous release. |
| The client asks a second node for its clock. | It protects no client of the previous release. |

## Cost

Every session read takes one round trip between nodes, so it is as slow as the fastest link to a peer. A cut-off node is stale at once, not after 2 s,
and its bound no longer tells how long it has been cut off.

`kestrel.yaml` ran at load factor 0.5 with no replay, alternately before and after the fix. Three nodes and the generator nearly saturated four shared cores.

| | before | after |
| --- | --- | --- |
| read p50, ms | 1.5; 2.6; 1.6 | 4.9; 3.6; 3.6 |
| read p99, ms | 13; 18; 18 | 37; 43; 41 |
| decisions later than 50 ms, of 13,519 | 0; 0; 0 | 1; 70; 40 |

**Tests.** `SuspendedNodeTest` and `SuspendedIndexNodeTest`. `scripts/mutate suspension` removes each rule.

Under faults, the round trip made 2% of decisions late. The client [now runs the check](clock-check-delays-decisions.md) in parallel with the read.
