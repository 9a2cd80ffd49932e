# Leadership under load

## Problem

On 100 two-core machines at the full load, leaders made 3,130 transfers for a slow link, disk or lookup. Some nodes then led 40 partitions instead of 20, and were overloaded in turn.
Each detector compared one node with one follower, and all of a node's groups acted on it in the same tick.

## Rules

| rule | before | after |
| --- | --- | --- |
| Heartbeats carry a node's spare leaderships: half of its replicas, less those that it leads. It has none while its loop is over 80% busy, or for 5 s after a slow lookup. A transfer for round trips or lookups needs one, and reserves it. | With two slow nodes of four, the others led 30 of their 45 replicas on average. | 23 at most. |
| If the node's own loop explains its round trips, the reason is `OVERLOAD`. It gives up a tenth of its share each second, and stops when it recovers. | All 20 leaderships left in one tick. | Two each second. |
| A sync does not count as pending while the loop is late, since its result waits in the loop's queue. | A stall of 400 ms was a slow disk. | It is not. |
| A round trip omits the time for which the peer's pacing held the echo back, and each timeout of silence adds the peer's interval. | A lightly loaded node would see its paced peers as its own slow link, and hand its leaderships to them. | |

The figures are from the simulator (`OverloadedLeaderTest`). A shutdown, a stalled disk, a memory limit and packet loss still move every leadership at once. They only prefer a successor with spare capacity.

## Saturation with short round trips

In the [reproduction of a write stall](write-stall-after-crash.md), a saturated node kept its leaderships, since the shortest round trip of each window was short. It then won half of the crashed node's too.
So heartbeats also carry the loop's load. A node that is over 80% busy for 3 s yields to a follower that is 20 points less busy, also in a pair, and campaigns after it.
It then has no spare capacity for 30 s, or a busy key's partition would move back and forth.

The first thresholds were 90% and 15 points. At full size, the nodes with the most steal time then stayed at 80 to 84%, beside a mean of 58%, and kept their leaderships.
With `--decide`, which overloaded all nodes, those thresholds made 1,027 transfers in 210 s. The present ones were not run at full size.
On twelve machines with `--decide`, a node with 0.68 of its two cores stolen made 18 such transfers. One with 1.36 stolen made none, but got its 20 leaderships back three times in 22 s, so it probably lost them to elections during its stalls.
[A rule for stalls](stalling-machines.md) now covers that.

## At full size

With the first four rules and the [pacing interval](pacing-interval.md), one run on 100 machines had 66 transfers for a slow link, disk or lookup, instead of 3,130. The two were not measured apart.

## Returns

A restarted node has run only a follower's code. Three nodes had `--decide` at the nominal load, with 35% of their CPUs taken. In six runs, 165 to 923 decisions were late in the 5 s in which its 20 leaderships returned at once, and none in the 5 s before.
On twelve machines, nine leaderships reached one node together, a second before a promotion saturated it. Four of them were on their way from a partition's third choice to its first, and moved again 2 s later.

So `LeadershipSlowStart` returns one leadership, and twice as many every 2 s. A leadership also no longer moves to its second choice just because it ranks higher.

At 0.7 of that load, with 20% of the CPUs taken, one run without the slow start had 71 late decisions at the return, and one with it had none. The second also had the [early election](one-node-failure.md#a-crashed-process), and 150 late at the crash instead of 375.

A node that was only paused or cut off is warm. Its peers led its partitions for 10 s more than needed, so its steps are 0.2 s for 10 s after such a silence.
The first version used the short steps unless the node had lately deferred its leaderships. Beside replays, real nodes nearly always had.

## Successors

The initial placement repeats around a ring, so all of a node's partitions had the same second choice. A crash or a shutdown took one peer from 20 leaderships to 40, and left the other at 20.
The second and third choice now swap in every other round of partitions, unless leader zones rank them. On three real nodes, each survivor then won 10 elections.

A survivor at 81% load also left every election to one at 79%. It now campaigns last only beside one that is 20 points less busy.

## The cost of a transfer

On 100 machines, a transfer refused 76 positions: about one of each client, whose route was outdated. That costs a round trip.
A decision that arrived during the transfer fared worse. Its refusal named the old leader, so it waited for the client's next probe, up to 50 ms later.
`HandoverQueue` now holds such writes until the old leader knows the new one. In `DecisionLatencyTest`, the slowest two decisions around a shutdown took 36 and 42 ms, instead of 64 and 78.

## Noise

Twelve eight-core machines at their limit made 441 transfers in 70 s, although every loop was 80 to 97% busy. A load is a mean of half a second, so some peer was always briefly under 80% and 20 points less busy.
Each transfer costs every client one refused position. A node now reports the higher of its load and a mean of 4 s, and compares the lower with its peers'.

## What failed

The first version let a transfer to a more preferred voter ignore the capacity. A slow disk's leaderships were spread over both peers, and 2 s later half of them moved again, to the second in rank.
Now only a partition's first choice takes it without capacity.

## Not built

| option | reason |
| --- | --- |
| One rate limit for all reasons | A stalled disk would keep some leaderships for seconds. |
| No return to any saturated preferred leader | A drain cannot end while the leaving node leads, so it would wait for as long as the overload lasts. The return waits only while that node is far busier than a leader that stays. |
