# Reads past capacity

Reads ran as soon as they were decoded. Past capacity they starved frames and writes, and then waited in socket buffers until all were late.

## Design

| question | chosen | rejected without a run |
| --- | --- | --- |
| Which reads are served? | Those of the lowest rank, which a client assigns to each decision in turn. | Newest first: each node would drop other keys of a decision, and a hedge would pass timely reads. |
| What happens to the others? | They get spare time, and are refused after 1 s. | An early refusal fails reads after a short stall, and causes a retry. |
| How much time do reads get? | 80% of a loop, falling to a third as other work becomes late. | A fixed share either starves frames or wastes capacity. |

## The server alone was not enough

The first version changed only the node. At factor 9 on six cores, 3 to 17% of decisions were fresh, against 0, 70 and 50% before; the generator was saturated.
A temporary delay of 250 µs in each read then made the nodes the limit. Single runs on a shared machine:

| client | offered; fresh decisions a second | refused hedges |
| --- | --- | --- |
| Unchanged. Won hedges suggest that all clients moved to the same node. | 2,700; 1,090 | 1.4 million |
| It spreads over shedding nodes at random, and backs off. | 2,700; 1,720 | 0.2 million |
| The same. | 5,400; 1,670 | 0.7 million |
| The final one, with the generator and the nodes short of CPU time. | 5,400; 590 | 0.7 million |

Taking any reordering of answers as shedding failed `StallingNodesTest`. The final client needs one that lasts 50 ms.

## Result

Three alternated runs of `kestrel.yaml` at factor 12, with three nodes on six cores and nine clients on 17. No run had a violation.

| build | fresh decisions | acknowledged of the events due | acknowledgment p50 | repeated requests |
| --- | --- | --- | --- | --- |
| before | 0; 0; 0 | 29; 34; 24% | 10 s | 2.2 to 2.3 million |
| after | 23; 5; 7% | 98 to 104% | 1.9 to 2.5 s | 0.7 to 0.8 million |

**Goodput is still not level there,** since factor 4 gives 7,200 fresh decisions a second, and these runs 1,100 to 4,900. Writes are at their capacity too, so answers
become stale. A retry after a stale answer is outside the hedge budget, and probably doubles the reads. The next steps are to budget those retries, and to limit the writes in flight.

At factor 4, read p99.9 was 26, 19 and 74 ms before, and 22, 29 and 38 after: no difference beyond the noise.

## Promotions

On day 35, `repair` threads took 0.3 to 0.7 core for 3 s after a promotion. They build a base's `RowLocator` once it is read often, which a promotion
causes for all bases at once. A version that was never active now follows the reads of its view. The gain was not measured on day-35 rows.

## Where goodput falls

**Goodput is level up to factor 9, and the target is missed beyond it.** These are single runs of 1ecfcd0e on an idle 32-core EPYC, with three nodes on six CPUs and temporary counters in the event loop.
The generator was under 3 ms late at p99, and no run had a violation.

| load factor | 6 | 7 | 8 | 9 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| fresh decisions a second | 10,800 | 12,500 | 13,300 | 14,000 | 10,300 | 5,700 |
| their share, % | 100 | 99 | 93 | 87 | 57 | 26 |
| a loop's mean lateness, ms | 0 | 2 | 5-9 | 2-18 | 92-105 | 92-107 |
| its share for reads | 0.37-0.45 | 0.40-0.44 | 0.41-0.42 | 0.27-0.44 | 0.28-0.31 | 0.23-0.30 |

The roofline at factor 12: the loop's other work takes 0.55 to 0.6, and each node answers about 14,000 reads a second in time, which would be 14,000 decisions.

**We blamed the client's retries, but they are an effect.** On a slower host, under 0.1% were fresh at factor 12. The loops were 130 to 150 ms late, but most answers had a bound above 2 s, and most other reads ended
with `BEHIND` or were shed. A backlog of committed records keeps its deadline for only 50 ms. On a loop that is later than that, each replica folds one batch of 256 records and then waits for all older frames and writes.
So records are committed faster than they are folded, and clients retry every read: the nodes got 2.3 times the offered reads.

Two changes to d1a8f7f0 ran at factor 12, two clusters at a time. That host had 31 to 198 s of steal time in a round, and in seven of the eight runs the generator was over 0.6 s late at p99.

| change, two runs each | fresh decisions, % | acknowledgment p50, s | repeated requests, million |
| --- | --- | --- | --- |
| none | 0.05; 0.01 | 3.8; 5.0 | 1.7; 2.6 |
| A flush appends for 2 ms at most, and only one partition after a tick that was 30 ms late. | 3; 0 | 3.1; 4.4 | 1.5; 2.7 |
| A backlog keeps its deadline for a turn of 10 ms of its own running time. | 26; 24 | 5.5; 9.2 | 0.4; 0.5 |
| both | 41; 26 | 2.4; 8.1 | 0.3; 0.5 |

The first did not lower the lateness. With the second alone, over 1% of one run's writes failed. Neither makes goodput level.

The reverted commit "Give a replica's backlog a turn of up to 10 ms on a late loop" has the second change in a bounded form: all turns total 200 ms, and a backlog then yields to work that is 40 ms old.
In one pair of runs at factor 5, with no replay, three CPUs for the nodes and a saturated generator, it raised the fresh decisions from 49 to 76%. It passed 30 simulator seeds.
It is not in the release, since it lets backlogs delay heartbeats for longer, and no fault drill has run with it.
