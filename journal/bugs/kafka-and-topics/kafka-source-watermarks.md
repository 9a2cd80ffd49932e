# Two faults of a Kafka source's watermark

An independent tester (a model) found both.

**A slow node clock discarded heartbeats.** With the producer's node 10 minutes slow, every key was refused. `ProduceDecoder` compared a
heartbeat with the local wall clock, and ignored it as over 5 minutes ahead. It now uses cluster time. `ProduceHandlerTest` shows it.

## KafkaJS reorders unawaited sends

After a failover, 33 of 198 `FRESH` answers lacked an event that their bound covered. KafkaJS 2.2.4 retries each `send()` on a timer of its own, and meanwhile
gives its sequence numbers to the next one. The new leader sees no gap.

**Fix, for the default retry settings.** A batch that does not directly follow its connection's previous one starts a `RetryHold`. A retry's delay is at most 360 ms plus
1.4 times its earlier delays, and 30 s in all, and no retried event was first sent before the source's watermark. That bounds when the last retry enters the client's
send queue. The hold ends with the first event from after that time, since the queue can be long. A producer's first batch needs no hold on the connection that issued its id.

KafkaJS sends no software name. The hold applies to unnamed clients with its Produce version, so the Java producer and librdkafka are unaffected.

| option | assessment |
| --- | --- |
| No watermark for such clients | Sound, but every correct KafkaJS source would be stale for good. |
| Always hold for 30 s | Each restart of a node would refuse the source's views for that long. |
| Read the watermark when the batch arrives | Built first. A node that was still cut off got none, and held for 31 s. It is now read once the batch is stored. |

KafkaJS 2.2.4 sent 20 events a second to three local nodes, and its leader failed. Each figure is one run. The original case no longer showed in two runs before the fix.

| fault | sends | before | after |
| --- | --- | --- | --- |
| kill | not awaited | one false answer in each of 2 runs, by 84 and 38 ms | none in 2 runs, and none stale |
| kill | awaited | none stale | none stale |
| cut for 8 s | not awaited | stale until 9.6 s | stale until 23.3 s |
| cut for 8 s | awaited | stale until 5.3 s | stale until 13.9 s |

**Cost.** After an outage of over about 0.6 s, such a source is stale for 2.5 times as long as the outage, even if it awaits each send.

**What cannot be fixed.** Take a run in which no node that the producer later reaches knows of its failed `send()`, and a run without that `send()`. Until the retry, those nodes
receive the same bytes at the same instants. The second source must become fresh after some time, and `retry.initialRetryTime` can exceed any time. A stalled
metadata request delays a retry in the same way. `ProduceHandlerTest.watermarkDoesNotPassAnEventWhoseSequenceWasReused` is the expected failure.

**Test.** `ResumedSourceTest`.
