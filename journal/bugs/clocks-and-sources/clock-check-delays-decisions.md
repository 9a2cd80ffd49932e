# The clock check made decisions late

**Found by** the `one-node` and `scale` drills, as a regression of [the clock check](client-suspended-with-its-node.md). In `one-node`, 5,113 and
6,360 of 270,000 decisions took over 50 ms, against 0 and 135 on c74e9a4.

## Cause

A read passed three event loops in series: the node's, a peer's, and the node's again. Beside a dead or cold node there is one peer to ask, and both are busy.

Runs on the shared machine differ too much to compare. So a temporary build chose one of four rules at random every 250 ms, within one run of each drill.
The nodes had five cores, and the generator three more.

| rule | `one-node`: p50; p99, ms | late | intervals with a late decision | requests a decision | `scale`: p50, ms |
| --- | --- | --- | --- | --- | --- |
| No check, as in c74e9a4 | 2.1; 27 | 0.2% | 3 | 3.2 | 94 |
| The node asks its peers. | 9.6; 104 | 6.4% | 52 | 4.5 | 279 |
| The same, with polls and echoes ahead of the loops' queues | 9.2; 88 | 4.9% | 69 | 4.4 | 268 |
| **The client asks the peers, in parallel with the read.** | 2.4; 33 | 0.6% | 6 | 3.2 | 106 |

The first guess, that the queues were the cause, was wrong.

## Fix

The client sends `ReadClock` to the partition's other replicas together with the read. The node answers at once, with `ClockLimits`: for each peer whose echo would
have verified the bound, the most that its clock can read if the node has lost no time. The client uses the answer once one reading is within its limit, or two for an index node.

The first version took the limit from the node's own comparison, which [was unsafe](slow-link-hides-suspension.md). The reading follows the start of the attempt instead of its arrival at
the node. A suspension between the two is counted by the client's clock, unless it stops the client during the read, which no check can exclude.

Everything else falls back to the node's check, by a second request: a reading over the limit, another incarnation, a peer of the previous release, or no reading
within 15 ms plus the answer's round trip. If that gets no response either, the first answer has the unproven bound.

| option | why not |
| --- | --- |
| Trust a client whose kernel has another boot id. | Sandboxed containers, and virtual machines of one host, have different ids and stop together. |
| Reuse a recent reading. | The suspension may have come after it. |
| Read the features from two replicas. | It doubles the row loads. |

The first version failed `scale` with 70 `STALE` answers beside one slow index. In unit tests, its grace period ended while a fresh answer waited for readings,
and a stale answer's wait delayed the hedge. Both are fixed, and the next run passed.

## Results

These are all runs after the experiment, and one of c74e9a4 before it. Nodes and generator shared eight cores of a busy machine.

| decisions that were not fresh | c74e9a4 | with the fix |
| --- | --- | --- |
| `one-node`, nodes on five cores, of 270,000 | 135; 11 | 27; 102; 31 |
| `one-node`, nodes on six cores | 1 | 0; 68 with [the strict limit](slow-link-hides-suspension.md), 55 of them before any fault |
| `scale`, nodes on five cores, of 162,000 | 75,354; 109,197 | 92,537; 105,030 |

With no check at all, `scale` had 103,590. It saturates these cores on every build.

## Cost

A decision sends a small request to each replica of its partitions, in place of the nodes' polls. That was not measured on a large cluster. A client that reaches only one node
waits 15 ms longer, for up to 250 ms. Clients of the previous release keep the serial check.

A read still needs two responsive machines, where c74e9a4 needed one. No safe rule needs fewer: until another machine replies, a client and a node that were suspended together
are in the same state as if they were not. A review measured that cost in the fake cluster of `StallingNodesTest`, where each node stalls 30% of the time:
89 of 50,000 decisions were late with hot keys, above the limit of 50 that holds with no check, and 183 without hot keys.

**Tests.** `ClientClockCheckTest` and `ClockReadingsTest`. `scripts/mutate clock-readings` removes each rule. `ReadPathTest` now expects one frame for each replica, not one in all.
