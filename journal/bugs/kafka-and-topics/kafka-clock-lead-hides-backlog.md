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

## A restart of all nodes

The lead was only in memory. Now each of its three nodes rewrites `ClockLeadFile` after a change, at most once a second, and loads it at its start. The file also has
[what detects a correction](kafka-clock-lead-outlives-correction.md), but no other sequence. No acknowledgment waits for the file, so a change in the last second before all three stop can be lost. If the first read of the lead has no quorum,
as while nodes start, it is repeated once a quorum has the batch's sequence.

Producers that were 20 s fast lagged by 10 s after a kill of all three nodes. Each figure is one run, and counts the `FRESH` answers with a false bound.

| producer | before | after |
| --- | --- | --- |
| librdkafka | 49 of 50 reads | 0 of 30 |
| Java | 47 of 50 | 0 of 30 |
| KafkaJS, in its hold for retries | 0 of 50 | 0 of 30 |

Each was fresh again once it had caught up, as were three producers with correct clocks.

**Cost.** One small file, which c74e9a4 ignores. If cluster time was behind and is corrected while the nodes are down, a correct producer keeps its false lead until it restarts.

## A step back of cluster time

**Found by** a review, and reproduced with the nodes under `faketime`. The shared last timestamp is kept as a cluster time, and a position cannot
decrease. After a step back it was thus too late, so a new connection took its first record for a correction of the producer's clock, and discarded the whole lead.
The position now includes the lead's version, which such a step raises.

After a step of 8 s and a failover, librdkafka and Java each had a false bound in 24 of 42 reads, from about 12 s after the step. With the fix they had none.

Reads in the first 10 s after the step were false with and without the fix, by all three clients. A watermark from before the step is then still in the future. A producer that
stores no batch between the step and its reconnect also inherits a lead that is too low by the step. Both need most clocks to have been wrong, which the
[guarantees](../../../docs/guarantees.md) exclude for declared sources.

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

**Tests.** `ProduceHandlerTest.fastProducerClockHidesNoBacklog` and, in `ResumedSourceTest`, `fastClockHidesNoBacklogAfterAFailover`,
`fastClockHidesNoBacklogAfterARestartOfAllNodes` and `stepBackOfClusterTimeBeforeAFailoverKeepsTheLead`. `ClockLeadSimulationTest` and `ClockLeadFileTest` cover the file.
`ProduceHandlerTest.fastProducerClockHidesNoBacklogOfANewConnection` is the expected failure.
