# A repeated Kafka heartbeat hid silence

**Found by** an independent tester (a model), as a regression of [subtracting the lead](kafka-clock-lead-hides-lag.md). A source that was 20 s fast
repeated one heartbeat for 12 s, and stayed `FRESH`.

**Cause.** Each future timestamp was converted to the present, so each repeat was a higher watermark.

**Fix.** A connection ignores a repeat of its last accepted heartbeat. On a new connection, `FutureEventFilter` accepts no repeated future time.

**Test.** `ProduceHandlerTest.repeatedFutureHeartbeatHidesNoSilence`.
