# The Kafka port acknowledges an invalid record

**Found by** a review. **Open.** With the default `on_invalid: store`, a producer gets no error for a record that no view counts. The record is stored, listed by `freshpipe rejected`, and raises an alert.

**Cause.** A produce response has one error code for a batch. Its per-record errors only explain a failure of the whole batch, and [no code makes librdkafka split one](kafka-producer-blocked.md#a-full-store-no-fix-is-possible).
So a batch with both kinds of record gets a wrong result for one of them.

## Failed attempt: store the batch, and then fail it

The node applied the valid events, stored the invalid records, advanced the sequence, and answered `INVALID_RECORD` with per-record errors.
Each producer sent 2,000 records to three nodes, of which 20 were invalid. Each row is one run. Without the change, every producer had all 1,980 valid events stored and acknowledged.

| producer | valid events stored | of them reported as failed |
| --- | --- | --- |
| Java 4.4, idempotent (its default) | 1,980 | 1,837 |
| Java 4.4, not idempotent | 1,980 | 156 |
| librdkafka 2.0.2, idempotent; not | 1,980 | 236; 145 |
| KafkaJS 2.2.4, 10 records a `send()` | 1,980 | 180 |
| librdkafka 2.0.2 with `enable.gapless.guarantee` | **50** | The first invalid record was fatal to the producer. |

kcat stored all, and exited with 1. Sarama was not tried. Every invalid record of the first four rows was reported, but no producer retried or acknowledged its neighbors.
An application would take events that count for rejected ones, and one that stops at an error loses all later events.

| variant | result |
| --- | --- |
| Fail only a batch that has no valid event. | Built. No valid record failed, but all 20 invalid ones were still acknowledged in each run. At 100 records a second, 1 of 5 was reported to the idempotent Java producer, and none to KafkaJS. A producer that stops at an error would stop by chance. |
| `reject_batch` as the default | It stores none of a failed batch's valid events. Of 1,980, the idempotent Java producer delivered 368, librdkafka 1,417 and KafkaJS 1,800. |

**Tests.** `KafkaProducerTest.reportsAnInvalidRecordByDefault` is an expected failure. The attempt passes it, and fails `acknowledgesAValidRecordBesideAnInvalidOne`.

A review (a model) found that the argument holds for a batch with both kinds of record, from a client that cannot be made to split it.
