# A time from the future stalled a Kafka source

**Found by** an independent tester (a model). After one heartbeat dated 4 minutes ahead, or a corrected producer clock, every key of a healthy source was refused.

**Cause.** `ProducerSource` kept the connection's highest watermark, and reported only changes.

**Fix.** A batch with a correct time discards a watermark that is in the future, as a Java source does. Events after it are no longer counted as late. It has no cost.

**Test.** `ProduceHandlerTest.reportsCorrectTimesAfterAHeartbeatFromTheFuture`.
