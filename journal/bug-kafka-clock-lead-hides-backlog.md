# A fast Kafka producer's backlog was fresh (partly open)

**Found by** an independent tester (a model). A producer whose clock was 20 s fast was `FRESH` while 11.6 s of its events waited in its send queue.

**Cause.** Each record's lead was measured on arrival, which gives the clock's lead minus the time in the queue.

**Fix.** `ProducerClock` keeps the connection's largest lead. It only lowers watermarks. Three rules keep a false lead from lasting: timestamps
pass `FutureEventFilter`, a step back discards the lead, and the estimate runs on the monotonic clock, less drift, so that a correction of cluster time cancels it.

**Cost.** A fast clock that is slewed back, or stepped back during a longer silence, looks like a backlog. The age is then overstated until the producer
restarts, or the lead has decayed at 1 ms a second.

## A reconnect

The lead was lost with its connection, although a failover is the usual cause of a backlog. `SharedClockLead` now keeps it by producer id, on the three
nodes that hold the producer's sequences. It is one more sequence there, so no format changes. A batch that does not follow its connection's previous one
first reads it. An inherited lead only lowers watermarks.

**Cost.** A fast producer sends one more sequence request for each write. A false lead now outlives a reconnect, and ends with a restart of the producer.

## What cannot be fixed

Let a producer's clock be `L` fast, and let `d` be the least delay of its records so far. Take a second producer whose clock is `L - d` fast, and whose events
each occur `d` later. Both send the same bytes at the same instants: the record timestamp is the only clock reading in any request that a producer sends.
The second is punctual, and must be fresh. So the first gets the same bound, which is `d` too low.

Refusing every producer with future timestamps would pass the expected failure, but is no fix. With `d = L` the second producer has a correct clock.

The argument covers each remaining way to lose the lead, since each has such a punctual twin:

| the lead is lost | the punctual producer with the same bytes |
| --- | --- |
| with a new producer id | runs on another machine |
| when timestamps step back by over 100 ms | was idle, and had its clock corrected |
| by 1 ms a second | has a drifting clock |
| if it showed for under a second | dated a few records wrongly |

It does not cover one case: the lead is in memory, so it is also lost if all nodes that have it restart between two batches. Storing it on disk was not tried.
`ResumedSourceTest.fastClockHidesNoBacklogAfterARestartOfAllNodes` is expected to fail.

**Tests.** `ProduceHandlerTest.fastProducerClockHidesNoBacklog` and `ResumedSourceTest.fastClockHidesNoBacklogAfterAFailover`.
`ProduceHandlerTest.fastProducerClockHidesNoBacklogOfANewConnection` is the expected failure.
