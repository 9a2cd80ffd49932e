# The watermark proof, and why it is in source time

## Problem

A read must state an age such that no event older than that is missing, with no synchronized clocks,
for idle partitions too, and on any replica.

## Which time

| basis | why not, or why |
| --- | --- |
| `event_time`, as in Flink or Beam | A producer can send an hour-old event at any moment, so no stage can know that a time is complete. Such watermarks are estimates. Their idle timeouts make a paused partition look fresh, and one future timestamp makes honest events late. |
| the leader's wall clock, stamped on entries | The reader would subtract one machine's clock from another's. An idle partition needs marker entries, each with an fsync: 146 syncs a second on an idle BookKeeper node, 1,367 on Ratis. |
| a leader lease | It relies on bounded drift between machines, and proves nothing to a follower. |
| the instant of acceptance, on the reader's own monotonic clock | Chosen. The log can vouch for exactly what it has accepted. |

Delay before the log is real, but only the producer knows it. Declared sources cover that separately.

## The proof

[The manual](../docs/development/watermarks.md) has it. At first the leader claimed its last index at the time of the reply, which is one
rule for both roles. It now claims its index at the echoed instant; see [context-age.md](context-age.md).

The proof costs no disk write and no message of its own. On an idle partition the bound moves between
one and two heartbeat intervals.

## Processor and index

The starting design had the processor write whole new rows into a batch for the index to swap in. That
copies a row for each event, and a hot merchant's row, with its distinct counts, can be hundreds of KiB:
the cost per event would grow with the key's history. Here the processor evaluates the expressions and
emits row *updates*, and the index applies them in place and publishes the watermark in the same step of
the event loop. There is one copy of the state, and the stages still have their own queues and
watermarks. This was decided by reasoning; the copying variant was not built.

A checkpoint never reads live rows. It is the previous checkpoint plus sealed history, folded on a
worker by the task that also runs replays and restarts. Each record is folded twice, which costs about
as much as a 1x replay, and live reads see no pause. [Base files](base-files.md) have since replaced checkpoints and
updates in place.
