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
| Sarama fails a send with `message out of sequence added to a batch`, raises its epoch, and goes on sending in both epochs. | 6 | Refuses the batch after the gap for 6 s, and then stores it. |

**Declined.** Refusing the last two kinds for good would fail those sends instead. Features order events by their time, so a late event costs less than a missing one.

**Wrong guess.** From the code, the sequence 0 looked like the whole cause. Running 1.46.3 refuted that.

**A node's bug.** After it raises its epoch, Sarama sends a request with no topic before a retry. The node closed the connection,
[for the sake of KafkaJS](bug-kafkajs-empty-request-loses-events.md), so Sarama repeated both until the run ended. Such a request now gets a retriable error.
Four producers that sent one then continued, at one record a request. Nine KafkaJS producers, made to send two each, retried all of them.
