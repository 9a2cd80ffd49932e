# A node that resumed wrote an abandoned request

Found by an independent tester (a model). An HTTP write timed out on a paused node, and was resent through another with a new
`event_time`. The node resumed after 130 s, read the request from its socket buffer, and 20 of 20 cards counted twice. The log
matches a resend with another time only within 125 s of the first copy.

After a pause of over 60 s, the HTTP, Kafka and client listeners now close their earlier connections unread, and those that they accept in the next
second (`PauseGuard`). A Java client, also a node's own, discards its unsent frames once its timeouts have run.

**Cost.** Such a node serves no client for one more second. Kafka records with `acks=0` that waited for it are dropped.

**Not fixed.** A request that the node was parsing when it stopped still gets a new timeout, and a pause that stops the monotonic
clock is not seen. No check at a sender closes this completely, since a pause can follow the check. A resend with the same
`event_time` always counts once.

Tests: `PauseGuardTest` and `StalledPartitionTest.writeThatExpiredDuringAPauseIsNotSent`.
