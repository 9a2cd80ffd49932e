# Kafka sequences

## Problem

An idempotent librdkafka producer had 200 events acknowledged and 198 stored, in 5 of 12 runs through a faulty proxy. Nodes
shared no producer state, so a connection refused an unexpected sequence once and admitted its second copy. The guess
was that a resend proves that nothing earlier is outstanding. It is wrong when the earlier batch failed its checksum, and so was
never counted as refused. librdkafka then takes the later success as proof of the earlier batch
(`rd_kafka_dr_implicit_ack`). The first design had been checked only against the Java producer's source.

## Options

These were compared by reading both clients, not by measurement.

| option | verdict |
| --- | --- |
| Refuse every unknown sequence, so that the producer starts a new epoch. | Java does. librdkafka treats `OUT_OF_ORDER_SEQUENCE_NUMBER` on its oldest batch, and `UNKNOWN_PRODUCER_ID` on a resend, as fatal. |
| Store the position in a log. | It must follow the events' commit in all their partitions, so each write would take two commits. |
| Admit only the lowest refused sequence, and start over after a damaged batch. | No shared state, but it trusts the producer's order of resends. Kept as the fallback. |
| Keep the position in the memory of three nodes, on a majority before the acknowledgment. | Chosen. One round trip and no sync. |

With a majority's answer, a gap is certain, and every copy of the batch is refused. The issue of a producer id is registered on the same
nodes, so a skipped first batch is a certain gap too. When two of the three have restarted, the fallback applies. A Kafka
broker without a producer's state accepts any sequence.

`ProducerFaultTest` runs kcat and the Java producer through proxies that drop, damage and disconnect, with failovers
and lost positions. With the old rule put back, it failed 4 of 4 runs. It damages a topic name as well as a checksum, since
librdkafka 2.14.1 resends after `CORRUPT_MESSAGE` but 2.0.2 does not.

Its first run refuted one more guess: that a certain gap can get Kafka's own `OUT_OF_ORDER_SEQUENCE_NUMBER`. After a
disconnect, librdkafka 2.0.2 counts its unanswered batches as acknowledged, calls that error a rewound sequence, and
terminates. A gap therefore gets `NOT_ENOUGH_REPLICAS`, which every client retries.
