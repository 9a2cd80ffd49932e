# Records that a producer discarded blocked it

**Found by** an independent tester (a model). An idempotent librdkafka producer skips the sequence numbers of records that it purges, or fails after
their retries or as invalid. Every later batch then got `NOT_ENOUGH_REPLICAS`, for 5 minutes or for good. So did a producer that had stored
nothing before its stream was recreated.

**Cause.** A gap that a quorum confirmed was refused forever.

**Fix.** After 6 s, `SequenceGap` resumes at the producer's oldest unacknowledged batch. That is the lowest batch that it resends. If it has not
sent that one for 6 s either, it is the first of its next round of resends. A batch that cannot be identified starts the wait again.

| rejected option, by reading | reason |
| --- | --- |
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, so that the producer starts a new epoch | It is [fatal to librdkafka](../../kafka-sequences.md) after a disconnect. |
| A permanent error | The producer would drop valid records. |

**Cost.** c74e9a4 promised that no batch is acknowledged after a gap. Now the gap may consist of records that the producer no longer resends. This
relies on resends starting at the oldest batch, as the rule for lost positions always has. The producer waits about 6 s.

**KafkaJS** retries each batch on its own timer, so a tester suspected a loss. There is none. It takes no success as proof of another batch, and the node
writes a batch below the position like any other (`ProduceHandlerTest.storesAnOutstandingBatchAfterTheSequenceHasResumedPastIt`). It
[reorders](../kafka-and-topics/kafka-source-watermarks.md) with or without a gap.

**Tests.** `ProduceHandlerTest.resumesAfterTheProducerHasDiscardedARefusedBatch` and `PipelineChangeTest`. The latter's expected failure required
the third copy to succeed at once, which contradicts `refusesARegisteredProducerThatSkipsItsFirstBatch`; it now advances the clock.
