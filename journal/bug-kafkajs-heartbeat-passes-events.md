# A retried KafkaJS heartbeat passed the events behind it

**Found by** an independent tester (a model). After a failover, a source that awaited each `send()` was `FRESH` while 6.7 s of its events were missing.

**Cause.** KafkaJS sets a default timestamp each time it encodes a request. The retried heartbeat was thus later than the events that waited for it.

**Fix.** A retry arrives on a new connection, or repeats a sequence number. Either starts the [hold for retries](bug-kafka-source-watermarks.md), now also in the middle of a write.
A `send()` can also wait for metadata with no retry, so such a client's first heartbeat after a gap of over 2 s is ignored. The source was stale by then anyway.

**Cost.** Such a source is never fresh if it sends only heartbeats, over 2 s apart.

**Left.** A wait of under 2 s with no retry looks like a heartbeat interval of that length, and is hidden until the waiting events are stored. Counting every heartbeat only
at the next one would double each interval, and refuse a correct source that sends one a second.

**Tests.** `ResumedSourceTest.retriedHeartbeatWithANewTimestampAdvancesNothing` and `firstHeartbeatAfterAGapAdvancesNothing`.
