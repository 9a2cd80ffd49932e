# Writes with a short timeout were not forwarded around a cut link

**Found by** an independent tester (a model). With a client cut off from one node, 471 of 3,000 decisions with a timeout of 50 ms were not acknowledged.

**Cause.** A follower forwards a batch once it has answered a probe. The first probe came when the batch was abandoned, so its answer found nothing to forward.

**Fix.** A batch whose leader is already silent or unreachable is probed for at once, unless its partition has a forwarder.

**Cost.** Two probes for each such batch.

**Test.** `WriteForwardingTest.shortTimeoutsAreForwardedInEveryPartition`.
