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
