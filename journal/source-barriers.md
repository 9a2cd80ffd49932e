# Barriers for declared sources

## Problem

A source's age came from timestamps that its producer chose. A source that is 5 s fast and 5 s behind sends the same bytes as a punctual one, so
an independent tester (a model) kept finding `FRESH` answers that lacked old events. Each fix guessed more: a clock's lead, a step back, a retry's delay.
The guesses took nine classes, a file on disk and eight series of claims for each source, and left three known wrong answers.

## Options

These were compared by reasoning.

| what a barrier is | verdict |
| --- | --- |
| A reading of cluster time, which any node accepts. | A step back between issue and report lowers the age, and a restore or another cluster looks the same. |
| Cluster time with an epoch in the metadata. | Sources would need a metadata leader, and a step counts only once it is detected and committed. |
| A reading of one process's monotonic clock, which any node converts. | In a large cluster, most nodes have no link to the issuer. |
| The same, with the report routed to the issuer. | Chosen. The client already sends a report to a second node after 100 ms, and that node's answer has a new barrier. |

The flood converts the instant hop by hop. Converting at the receiver, from the frame's echo, adds the echo's age, which is up to 250 ms on a ring link.
Converting at the sender adds only the transit time of one frame.

The monotonic clock alone is not enough. Two nodes of one machine are suspended together, and the one that has not yet noticed
passes a young-looking report to the one that has. So a barrier has cluster time too, and its age is the larger of the two.
Both together still fail when wall clocks stop in a suspension: after the second such machine of three, cluster time has lost the same interval. Hence a node
discards its reports when it detects a loss of time.

## The Java client

| question | choice | rejected, and why |
| --- | --- | --- |
| Does a late event hold a report? | It holds the barrier, but not the event time. | Holding neither: its input existed at later barriers. Holding both: a steady share of late events would stop the event time. |
| What if the client's clock steps back? | A barrier counts as having arrived after every time that the clock may have shown before it. | Its own wall time: a poll time from before the step would select a barrier from after the poll. |

## Costs

- Every source must change, except a Java one that already calls `advanceTo` with its poll time.
- A report whose issuer has died has no effect, so the source's age rises by one more round.
- A source that is behind from its start has no age until it reaches its first barrier. It used to show its lag.

## Results

Three nodes and their clients shared three cores. Over HTTP, with 60 partitions and a different node for each call, the medians of 100 rounds were 3.4 ms for a
barrier, 51 ms for a report, and 63 ms for the next read's bound. A report's answer waits 40 ms on purpose, so that this read includes it.

`declared-sources.yaml` at load factor 0.15, with one node killed for 3 s, had no violation in 13,662 answers that were checked against `event_time`.
