# A node that resumed wrote an abandoned request

Found by an independent tester (a model). An HTTP write timed out on a paused node, and was resent through another with a new
`event_time`. The node resumed after 130 s, read the request from its socket buffer, and 20 of 20 cards counted twice. The log
matches a resend with another time only within 125 s of the first copy.

After a pause of over 60 s, the HTTP, Kafka and client listeners now close their earlier connections unread, and those that they accept in the next
second (`PauseGuard`). A Java client, also a node's own, discards its unsent frames once its timeouts have run.

**Cost.** Such a node serves no client for one more second. Kafka records with `acks=0` that waited for it are dropped.

An HTTP write that the node had read before it stopped still got a new timeout. It is now refused with 503 if parsing ends over 60 s after the read.

**No fix is possible for every delay.** A pause can stop the monotonic clock, or follow the last check, and a network can hold a request too. The delayed
first attempt then has the bytes and the arrival time of a new late event. Only matching ids without their times, over the whole retention, would find its copy,
and that would discard the distinct events that reuse an id. A resend with the same `event_time` always counts once.

Tests: `PauseGuardTest`, `RequestHeapTest.requestFromBeforeALongPauseIsNotWritten` and `StalledPartitionTest.writeThatExpiredDuringAPauseIsNotSent`.
