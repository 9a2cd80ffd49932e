# An exchange of broker ids blocked KafkaJS for good

**Found by** an independent tester (a model), as a regression of [the fixed broker id](librdkafka-reorders-on-failover.md). After a node's restart, 3 of 12 idempotent
producers got no further acknowledgment.

**Cause.** KafkaJS takes and releases a lock by its broker's id. That id changed during a request, so the leader's lock was never released.

**Fix.** Only a client whose software name is that of librdkafka or a Confluent binding gets the fixed id. All others get node ids, as from c74e9a4.

**Cost.** librdkafka under another name needs idempotence to keep its order. KafkaJS has one send queue for each broker id, so more of its unawaited sends overtake others.
The [hold for its retries](kafka-source-watermarks.md) still gave no false answer, in one kill and three cuts.

**Test.** `KafkaConnectionTest.failoverExchangesBrokerIdsOnlyForLibrdkafka`.
