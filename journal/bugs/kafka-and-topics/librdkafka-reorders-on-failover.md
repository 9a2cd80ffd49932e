# librdkafka with one request in flight reordered events

Found by an independent tester (a model), in some runs of kcat under faults.

librdkafka's debug log showed the sequence. A node without a quorum closed the connection after its 5 s timeout. The producer reconnected,
and resent its batch to the same node. Three seconds later a metadata response named another leader. librdkafka limits requests by
connection, and without idempotence does not wait for the old broker: it moved the partition with the batch still in flight. Its later
batches can then overtake that one. `ProducerFaultTest` forces this order, and the first batch was stored last.

| option | assessment |
| --- | --- |
| Name a new leader only when the old one has no request of the producer. | The old one may be unreachable. |
| Refuse at once on a node without a quorum. | It only shortens the window, and a paused node cannot. |
| **Keep the broker id, and change its address.** | Chosen. librdkafka then closes the connection, and resends in order. |

The fixed id is that of the producer's preferred node among the three lowest ids, so adding nodes does not change it. The Java producer keeps
the real ids: it waits for its request across brokers, and would not follow a new address while its connection is open.

The log also showed that librdkafka sends its next, already built request right after an error. So the node now closes the connection
after any retriable error of a batch without a sequence, and not only after a timeout.

**Cost.** A broker id that another client shows need not be a node id. A node that joins with an id below the three lowest can change
the fixed id once, and so can an upgrade from c74e9a4.

Tests: `ProducerFaultTest.librdkafkaKeepsItsOrderWhenTheLeaderChangesDuringItsOneRequest` and
`librdkafkaKeepsItsOrderAfterARetriableError`.
