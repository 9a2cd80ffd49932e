# The hedge budget, and routing by load

On 100 machines, 1.5% of decisions were late. That run had no hedge counts, so the client now counts the hedges that are
sent, won and refused.

The figures are from the real routing core in virtual time, as in `StallingNodesTest`: three nodes that stall independently
for 20 ms on average, and 100,000 decisions of three keys, with one seed. The model gives a hedge no cost.

## The budget ran dry

| time that each node stalls | late decisions | sent | won | refused | with tokens for fast answers: late | sent | refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15% | 0 | 30,556 | 25,437 | 14,597 | 0 | 37,269 | 0 |
| 30% | 983 | 31,859 | 24,283 | 88,857 | 0 | 95,853 | 0 |
| 45% | 2,175 | 31,954 | 21,983 | 160,633 | 21 | 141,294 | 31,287 |

The hedges were capped at a tenth of the 300,000 keys, although about three in four won. Each key that is answered within
15 ms now earns 0.4 hedges more. An overloaded cluster gives no such answers, so its limit stays at a tenth. A larger fixed
share lacks that property.

A refused overdue hedge was next tried at 65 ms, after a 50 ms deadline. It is now tried at 22, 34 and 51 ms. This was
expected to matter, and hardly does: it changed nothing at up to 45%, and 929 late decisions to 894 at 60%. The tokens that
it takes are missing for another read.

## Routing by load

A lost hedge already makes a client avoid a node for 1 s, which covers a node that stalls often. It misses one that stalls
every few seconds. Healthy replicas are now also ordered by their average delay, in steps of 1 ms.

| stalls of one node; of the others | that node's requests for 100 keys, before; after | hedges, before; after |
| --- | --- | --- |
| 5%; 0.2% | 36; 12 | 798; 270 |
| 30%; 2% | 4.2; 2.8 | 2,922; 2,952 |
| 45%; 10% | 13.5; 13.3 | 33,069; 32,301 |

A hyperbolic decay of the average gave 6 requests in the first row, but would avoid a node for minutes after one slow
period. The linear decay ends after 10 s. Load reports from the nodes were not built: they miss the network's share of
the delay, and need a new field in every answer.

## Busy keys overtook each other

On 12 machines, late decisions then fell from 0.51% to 0.02%. Of the rest, 78% were at the one client that read the busiest
keys. A session's offset for a key never decreases, so an answer was discarded when a later decision delivered that key
first. While it was read again, the decision's other keys were overtaken in turn.

An overtaken read now takes the overtaking answer. The first model missed this fault, since its offsets never advanced. With
advancing offsets, 6 ms of jitter and 30% of the keys busy, in 50,000 decisions:

| time that each node stalls | late, before; after | extra requests, before; after |
| --- | --- | --- |
| 10% | 537; 1 | 93,995; 38,898 |
| 30% | 4,035; 4 | 107,388; 60,622 |

Those machines also hedged a quarter of all keys. Letting fast answers refill only the reserve for overdue reads cut these
requests to 24,436 and 41,182, but made 2 and 13 decisions late. It was not kept. It could win on saturated nodes, where a
hedge has a cost.

## Hedging by the distribution

The hedge delay was at most 4 ms above the *fastest* round trip. On 100 machines the median was 11 ms, so 45% of the keys were hedged.
The delay is now the 97th percentile of the winning round trips, and the reserve opens 15 ms above their median.

| model | hedged keys, before; after | late decisions, before; after |
| --- | --- | --- |
| `JitterTest`: 12 nodes, round trips of 1 to 11 ms | 38%; 0.02% | 0; 0 of 60,000 |
| 7 to 17 ms | 29%; 0.03% | 0; 0 |
| the same, and 1 frame in 5,000 takes 80 ms | 29%; 0.5% | 0; 0 |
| `StallingNodesTest`: 6 ms of jitter, and one of three nodes stalls 30% of the time | 45%; 12% | 0; 0 of 50,000 |
| all three do | 39%; 39% | 34; 14 |

The percentile alone made 86 decisions late in the last row: a key that needs a third attempt cannot afford a late second one. So the
delay falls as the share of stalled attempts rises. Letting it fall to 3 ms gave 76, because it spent the budget on reads that were about to be answered.
It now stops at the median.

With 1 frame in 500 at 80 ms, 0.27% of the decisions are late (0.33% before). The guess was a late request for the second clock, but sending it sooner changed
159 to 150. The count fits two of a key's three replicas stalling at once.

A lost hedge made the client avoid that node for a second. Now only a wait of 15 ms above the median does, so that jitter keeps reads in their zone.
Answers still carry no queue delay: it would reach a client no sooner than the round trip that includes it.

On three real nodes at the nominal load, in the one alternated pair with little steal time, hedges fell from 12% to 7% of the keys, the warm-up included.

## Restarts

These are single, shortened runs of the drills, on a machine with a load average of 66. Neither passed.

| run | late decisions |
| --- | --- |
| `one-node`: a cut, three slow stages, a kill, an empty disk and an old one | 0 |
| its phases with no fault; with a pause | 33; 326, in one stall of 0.3 s, a second after the pause began. Its cause is unknown. |
| a rolling restart of three nodes | 64 of 197,812, by under 20 ms, while the first one started on the others' CPUs |

## The Python client

It hedged every call after 50 ms, and closed the connection of each attempt that lost, so a slow period multiplied the load. That probably caused one collapse
of the `bursts` drill at 40 bursts a second, which was not reproduced. It now has a budget of a tenth, and lets a losing attempt finish. A run of 4,000 bursts at that rate, with nine faults, had no exception.
