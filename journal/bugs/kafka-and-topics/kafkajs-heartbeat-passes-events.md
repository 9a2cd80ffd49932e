# A retried KafkaJS heartbeat passed the events behind it (partly open)

**Found by** an independent tester (a model). After a failover, a source that awaited each `send()` was `FRESH` while 6.7 s of its events were missing.

**Cause.** KafkaJS sets a default timestamp each time it encodes a request. The retried heartbeat was thus later than the events that waited for it.

**Fix.** A retry arrives on a new connection, or repeats a sequence number. Either starts the [hold for retries](kafka-source-watermarks.md), now also in the middle of a write.
A `send()` can also wait for metadata with no retry, so such a client's first heartbeat after a gap of over 2 s is ignored. The source was stale by then anyway.

**Cost.** Such a source is never fresh if it sends only heartbeats, over 2 s apart.

## Delays of under 2 s

A wait of under 2 s with no retry looks like a heartbeat interval of that length. Such waits add up behind a queue of heartbeats, so the error has no limit.

**Failed attempt.** Each heartbeat counted only at the next one. KafkaJS 2.2.4 awaited each send from one queue, for 12 s. Each figure is one run.

| source | without the rule | with it |
| --- | --- | --- |
| Five heartbeats with no `timestamp` and one event a second, on a link that delays each request by 600 ms | 83 of 101 reads false, by up to 7.5 s | 56 of 98, by up to 7.1 s |
| The same with a `timestamp` | none false | none false |
| Idle and correct, with a heartbeat every 1.2 s | all fresh | 34 of 98 stale |

The next heartbeat can be ahead of the waiting event too. The rule hid nearly as much and refused a correct source, so it was not kept.

**No fix exists.** KafkaJS encodes `message.timestamp || Date.now()`, with no flag for the default. Take two producers that await each send:

- A is idle. It sends a heartbeat with the current time as its `timestamp` each second.
- B queues `k` heartbeats with no `timestamp` at time 0, and then an event. Each acknowledgment takes 1 s to reach it.

For `k` seconds, the nodes receive the same bytes at the same instants from both, and so give the same answers. If A is fresh at any time `t` after 2 s, choose `k` above `t`: B is then fresh
without an event that is older than the budget. So a sound rule never lets heartbeats keep a KafkaJS source fresh, even correctly dated ones, which c74e9a4 supports.
A rule that reacts to late events does not help, since B has sent none yet.

**Tests.** `ResumedSourceTest.retriedHeartbeatWithANewTimestampAdvancesNothing` and `firstHeartbeatAfterAGapAdvancesNothing`.
`brieflyDelayedHeartbeatPassesNoWaitingEvent` is the expected failure.
