# A declared source's watermark was too high

An independent tester (a model) got `FRESH` answers that lacked a source's events, in three ways.

| how it showed | cause | fix |
| --- | --- | --- |
| One event dated 4 minutes ahead hid a lag of 30 s for 2 s. | The watermark followed the highest event time. A Kafka source's went to the record's timestamp. | `FutureEventFilter` ignores future times, until all events of a second have one. |
| An `UNKNOWN` event was resent in a rejected batch, and the watermark passed it. | Any `REJECTED` released the hold. A `FORBIDDEN` resend did so too. | `UnacknowledgedRecords` counts attempts, and a rejection ends only its own. |
| A source 5 s behind, with a clock 5 s fast, was fresh. | The age compares the source's clock with cluster time. | A Java source lowers its reports by its own machine's lead. |

Ignoring all future times would make a source with a steadily fast clock stale for good. Capping them at the present would still hide the lag.
Subtracting the lead in the client needs no protocol change. Its cost is that a source on a machine over 2 s fast is stale, even if its event times come from a correct clock.

## What cannot be fixed

A source whose clock is 5 s fast, and which is 5 s behind, sends each event at the instant that its `event_time` names. So does a
punctual source with a correct clock. Unless the reporting process has that clock, the cluster and the client library receive the
same bytes at the same instants. Marking one stale would mark every healthy source stale. `SourceReportsTest` has this as an expected failure.

That covers every reporter that remains. An HTTP report, and one from a client of c74e9a4, carries no clock. `FreshpipeClient.reportSource` could read its machine's
clock, but a punctual caller on a fast machine may pass `getClusterTimeMillis()`, and then makes the same calls as a lagging one that uses the wall clock.

A second review confirmed this, and found that [a Kafka record does carry its producer's clock](../kafka-and-topics/kafka-clock-lead-hides-lag.md).

The tester's script for this case, `k4_fast_producer_clock_false_bound.py`, still fails. It adds 5 s to the event times, but leaves the producer's clock right, so
each `event_time` equals its send time. Only a system that gives every punctual source a bound of 5 s could pass it. A third review (a model) agreed, and found that
the script therefore reproduces this open case: its bounds are false. It is wrong only as a test of the fix above.
`SourceReportsTest.boundCoversTheOldestMissingEventOfADelayedProducer` tests that fix, with the same 100 events, delay, error and check, and a producer whose own clock is fast.

`SourceTrackerTest`, `SourceReportsTest` and `ProduceHandlerTest` show the rest.
