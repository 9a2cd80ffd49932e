# A fast Kafka producer's backlog was fresh (partly open)

**Found by** an independent tester (a model). A producer whose clock was 20 s fast was `FRESH` while 11.6 s of its events waited in its send queue.

**Cause.** Each record's lead was measured on arrival, which gives the clock's lead minus the time in the queue.

**Fix.** `ProducerClock` keeps the connection's largest lead. It only lowers watermarks. Three rules keep a false lead from lasting: timestamps
pass `FutureEventFilter`, a step back discards the lead, and the estimate runs on the monotonic clock, less drift, so that a correction of cluster time cancels it.

**Cost.** A fast clock that is slewed back, or stepped back during a longer silence, looks like a backlog. The age is then overstated until the producer
reconnects, or the lead has decayed at 1 ms a second.

**Open.** A producer that is 20 s fast and 10 s behind from its first record sends the same bytes as a punctual one that is 10 s fast. Only refusing all fast
producers would cover it. The lead is also lost on a reconnect, and when timestamps step back by over 100 ms. Sharing it between connections was not tried.

**Tests.** `ProduceHandlerTest.fastProducerClockHidesNoBacklog`. `fastProducerClockHidesNoBacklogOfANewConnection` is the expected failure.
