# Declared sources

## Problem

The bound counts from the log's acceptance. A producer that is 30 s behind therefore gives fresh answers that lack 30 s
of payments. Only the producer knows what it has not sent, so it must say so.

## How a claim reaches an answer

A source claims that all its events up to an `event_time` are acknowledged. They were then accepted before any node
received the claim, so an answer whose proof instant is after the node's receipt includes them. Claims spread over the
replication links and are not stored. The alternative, a watermark record in every partition's log, was not built: at
2,000 partitions and 20 reports a second it is 40,000 replicated appends a second for each source.

## Choices at the edges

These were decided by reasoning; only the results below are measured.

| question | choice | rejected, and why |
| --- | --- | --- |
| What moves an idle source's watermark? | Only the user's `advanceTo`. | A timer in the client: it keeps running when the producer's input is stuck, which is the failure to detect. |
| What does an `UNKNOWN` event do? | It holds the watermark until an equal event is acknowledged or it is abandoned. | Releasing it: the claim would be false. Resending it forever: the user could not drop it. |
| Does a late event hold the watermark? | No. | With a steady share of late events one is always in flight, and the watermark would never move. |
| Which node takes a report? | A random healthy one, and another after 100 ms. The HTTP API starts at its own node. | A fixed node: if it is cut off from its peers, it takes reports that spread nowhere. |
| How is a source removed? | `retired_sources` in the pipeline file. | Omission from `sources`: partial files omit things. A timeout: silence would turn fresh again. |

## Checking

The event that disproves an answer is often sent after the read, so a check at the time of the answer would miss the very
case that matters. The checker defers each sampled answer by 10 s. It ignores the client's `late` flag, because a
watermark that runs ahead would excuse its own victims; the workload has no late events instead.

The simulator's scenario runs the production tracker and reporter under faults, 30 seeds, half with index nodes. It judges
by true time; see [the audit](promise-audit.md) for the bug that judging by cluster time hid. It finds no false bound,
and finds some as soon as a source overstates its watermark by 600 ms.

On three local nodes with `declared-sources.yaml` at load factor 0.3 for 15 s, on a machine with a load average over 100:

| run | answers checked against `event_time` | violations |
| --- | --- | --- |
| honest sources, one node killed for 3 s | 11,090 | 0 |
| sources that overstate by 300 ms | 11,067 | 1,869 |
