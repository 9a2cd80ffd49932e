# A bound is the sum of two clocks

**Problem.** A `session` read compared its node's clock with a peer's. [Consecutive suspensions cancel](bug-consecutive-suspensions-cancel.md)
in any comparison, and an independent tester (a model) got a false `FRESH` that way. Each repair had added a detector: offset histories,
a frame tag, refused readings, and a monitor in the client.

**Decision.** If one machine is suspended at a time, one of any two clocks runs. So the true age is at most the sum of two elapsed times, each from
a reading before the proof to one after the start of the read. Nothing is subtracted, and nothing has to be detected.

1. A node keeps each peer's clock readings by their arrival (`ClockHistory`). An answer has the last ones that arrived strictly before its proof instant.
2. The client reads those clocks in parallel with the read, and adds the difference.
3. A client with no reading repeats the read as `latest`. So it does if only the sum makes a replica without lag stale.

| option | why not |
| --- | --- |
| The client is the second machine, with no frames. | A client in a container cannot know that it shares the node's host. It needs a second node's reading anyway, and on a large cluster its last contact with that node is old. Not built. |
| Keep the node's own check as the fallback, with the sum. | It needed waits, echo listeners and timeouts in the read queue. It serves one more case: a client that reaches only one node while the partition has no leader. |
| Half the sum of three clocks. | It gives 1.5 times the age, but waits for the slowest replica. |

**Costs.** Reads go stale 1 s after the last proof, not 2 s. Readiness and the lag allowed to inactive groups follow that limit.
With no second machine in reach, a read takes one more round trip than the node's check did.
An old baseline adds its whole age, where it added 0.1% before. Two followers, or an index node and a replica that does not feed it, could
be silent for seconds. A node now requests a frame from such a peer after 50 to 100 ms.

`SuspensionDetector` remains, at a quarter of its size, because cluster time and source reports must notice a loss.

**Measured.** One 10 s run each of `card-only` at load factor 0.3, with nodes and generator on three cores, just after their start. The context age's median
rose from 23 to 48 ms. Both runs were saturated: 412 and 745 of 5,312 decisions were late, so they say nothing about the tail.

**Not done.** The frames for each decision are unchanged. A follower could use the reading in the frame that proves its watermark, which is one frame newer.

**Tests.** `ClientClockCheckTest`, `SuspendedNodeTest`, `SuspendedIndexNodeTest`, and the scenario `CONSECUTIVE_SUSPENSIONS`.
`SUSPENDED_MACHINE` no longer has its tolerance of 15 ms. `scripts/mutate suspension clock-readings` removes each rule.
