# Forwarding was slow over a link that drops packets

Found by an independent tester (a model).

A Kafka producer was limited to about 560 events a second, since each batch waited 50 to 100 ms for a probe before it was forwarded. With
only the client port cut, writes took 3 s: a node often chose itself as the forwarder, and no other follower got the batch meanwhile.

`PartitionWriter` now remembers the follower that last succeeded, and sends the next batch there without a probe. After 0.5 s more
with no answer, the other follower gets a copy.

Forwarding with no wait at all sent the first write after a repair through a follower too. So a new connection to the leader gets 5 ms.

Cost: a slow forwarded batch is sent twice.

Test: `WriteForwardingTest.laterBatchesGoAtOnceThroughTheFollowerThatAnswered`.
