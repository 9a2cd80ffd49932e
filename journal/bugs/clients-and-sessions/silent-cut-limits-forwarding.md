# Forwarding was slow over a link that drops packets

Found by an independent tester (a model).

A Kafka producer was limited to about 560 events a second, since each batch waited 50 to 100 ms for a probe before it was forwarded. With
only the client port cut, writes took 3 s: a node often chose itself as the forwarder, and no other follower got the batch meanwhile.

`PartitionWriter` now remembers the follower that last succeeded, and sends the next batch there without a probe. After 0.5 s more
with no answer, the other follower gets a copy.

Forwarding with no wait at all sent the first write after a repair through a follower too. So a new connection to the leader gets 5 ms.

Cost: a slow forwarded batch is sent twice.

Test: `WriteForwardingTest.laterBatchesGoAtOnceThroughTheFollowerThatAnswered`.

## The first write still waited 3 s

A review cut a leader from its clients only. Forwarding began when the silent connection was closed, after 3 s, or up to 19 s with a backlog.

A writer now pings the leader after 250 ms of silence, and forwards once that ping is 250 ms overdue. A leader with a slow disk answers
the ping, and gets no copy. The ping waits behind the unanswered bytes, so they get their upload time. A fixed 64 kB/s would cost a busy producer
another 0.5 s, so the connection's own recent rate counts if it is higher. The first forwarded acknowledgment closes the silent connection.

The 0.5 s now count from the node's silence, not from each batch. A decision with a timeout of 100 ms was otherwise never forwarded.

A ping over a second connection would need no upload time. It was not built: every client would start a TLS handshake with a node that is already slow.

Test: `WriteForwardingTest.silentConnectionDelaysAWriteByUnderASecond`.
