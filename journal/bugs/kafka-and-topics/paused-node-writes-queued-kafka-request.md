# A resumed node wrote a queued Kafka request

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** [`PauseGuard`](../consensus-and-membership/paused-node-writes-abandoned-request.md) discards only unread input. A request that waited behind another write got a new timeout
after the pause. If its events had been resent with new times over 125 s earlier, they counted twice.

**Fix.** `ProduceHandler` reads the clock each second, and again just before it writes events. After a gap of over 60 s, it answers `REQUEST_TIMED_OUT` and
closes the connection, as `PauseGuard` would at the next input.

**Test.** `KafkaConnectionTest.requestThatWasQueuedDuringALongPauseIsNotWritten`.
