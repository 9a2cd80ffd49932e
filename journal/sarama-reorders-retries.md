# Sarama 1.45 reorders its own retries

**Found by** an independent tester (a model): after a 14 s cut of one node, an idempotent producer had failed sends, or acknowledged events out of order.

A proxy recorded each batch's epoch, sequence and events. Each asynchronous producer sent 1,000 events, at 50 a second. No acknowledged event was missing.

| Sarama | producers | of them on the cut node | out of order | with failed sends |
| --- | --- | --- | --- | --- |
| 1.45.2 | 60 | 27 | 16 | 17 |
| 1.46.3 | 18 | 7 | 3 | 1 |
| 1.62.0 | 18 | 6 | 0 | 0 |

Every inversion starts in the client, whose retry queue mixes older and newer messages.

| on the wire | producers | the node |
| --- | --- | --- |
| One batch has its records out of order, or omits one that comes later. | 10 | Cannot see it: a batch has one sequence number. |
| New records have the sequence 0. Sarama 1.46.3 fixed that. | 3 | Takes them for a resend, which it writes again. |
| Sarama fails a send with `message out of sequence added to a batch`, raises its epoch, and goes on sending in both epochs. | 6 | Refused the batch after the gap for 6 s, and then stored it. |

**The last kind is fixed.** As in Kafka, a stored batch fences its producer's earlier epochs on that topic, and their batches get `INVALID_PRODUCER_EPOCH`. The highest stored epoch is one more
position on the sequence's quorum, and each write first reads it from a majority. At first, only a batch that did not continue its connection's position read it,
so a delayed batch on its predecessor's connection was stored. An independent tester (a model) showed that with handwritten requests.

**Open.** A batch that has passed that read can still be overtaken during its own write, by a later epoch on another connection. `storesNoBatchAfterALaterEpochThatOvertakesItsWrite` is the expected failure.
Only a check in each partition's log would be exact, and a batch has records in many partitions, so it could then be refused in part. A lease would delay each new epoch by the write's timeout of 5 s, and an unanswered write can commit later still.

**Cost.** Those sends fail instead of arriving late, in a producer that has already failed one. Each idempotent write waits for one more round trip to a majority, with no disk access, and stores nothing without it.
A node's table of sequences has one more entry for each producer and topic. A node of 0.3.0 fences nothing.
The fix was tested with the request sequence above, and not with Sarama itself.

**No fix exists for the others**, since no byte has the intended order.

| execution 1 | execution 2, with the same requests |
| --- | --- |
| Sarama puts B before A in one batch, or numbers it first. | The application sends B before A. |
| KafkaJS sends A and B without waiting, and both attempts are lost. It takes back their numbers, and B's retry is due first. | The same. |
| Sarama sends the older A late, with the sequence 0. | Sarama sends a new A with the sequence 0. Refusing it fails an event that is in order. |

Only events with equal times, or from a fast clock, are affected, since features order events by their time.

**Wrong guess.** From the code, the sequence 0 looked like the whole cause. Running 1.46.3 refuted that.

**A node's bug.** After it raises its epoch, Sarama sends a request with no topic before a retry. The node closed the connection,
[for the sake of KafkaJS](bugs/kafka-and-topics/kafkajs-empty-request-loses-events.md), so Sarama repeated both until the run ended. Such a request now gets a retriable error.
Four producers that sent one then continued, at one record a request. Nine KafkaJS producers, made to send two each, retried all of them.

**Tests.** `ProduceHandlerTest.refusesABatchOfAnEarlierEpochOnceALaterOneIsStored` and `refusesAnEarlierEpochOnTheConnectionThatStoredItsPredecessor`. `keepsTheOrderOfRetriesThatTheProducerHasRenumbered` is an expected failure.

A review (a model) found that the proof holds, unless the application sets record timestamps, which give an order to the millisecond.
