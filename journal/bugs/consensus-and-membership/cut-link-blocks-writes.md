# One cut link blocked HTTP writes

Found by an independent tester (a model), and at first documented as a limit. With the link between nodes 1 and 2 cut, every
partition keeps its quorum, but node 1's client cannot reach the leaders on node 2. Its HTTP and Kafka writes to them were `UNKNOWN`.

The writer already probes the followers. If one names a leader to which the client has no connection, the client now sends
the batch to that follower, with the leader's id in an optional field. The follower's own client passes it on once. This is just one more attempt
of the batch, so order and duplicates need no new rule. A node of c74e9a4 skips the field and redirects, as before.

Moving the leaderships away was rejected: it would not help a Java client whose own link has failed.

**Cost.** The first forwarded batch waits 0.5 s, so that an ordinary failover causes no forwarding, or 3 s until a silent connection is
closed. Forwarded writes can take half of the follower's write buffer.

Tests: `WriteForwardingTest` and `InputIntegrationTest.writesContinueWhileTheLinkToALeaderIsCut`.
