# KafkaJS acknowledged events that it had not sent

**Found by** an independent tester (a model), as a regression of [the fixed broker id](librdkafka-reorders-on-failover.md). After a node's restart, `send()`
resolved for up to 133 events that no node had received, in 5 of 7 restarts.

**Cause.** A failover exchanges two broker ids, and KafkaJS 2.2.4 changes the id of its bootstrap broker in place. A `send()` that waits for that broker's connection then finds no
partition for it, and sends a request with no topic. The node answered that, and KafkaJS took the answer as success.

**Fix.** Such a request gets a retriable error, so KafkaJS retries the `send()`. All topics of a producer have one leader id, so a request has all of its records or none.
KafkaJS now [gets no exchanged ids](broker-id-exchange-blocks-kafkajs.md) either.

**Result.** The first fix closed the connection instead, which [blocked Sarama](../../sarama-reorders-retries.md). With it, four restarts caused 242 such requests, and none of 51,553 acknowledged events was missing.

**Test.** `KafkaConnectionTest.produceRequestWithoutATopicGetsARetriableErrorAndKeepsTheConnection`.
