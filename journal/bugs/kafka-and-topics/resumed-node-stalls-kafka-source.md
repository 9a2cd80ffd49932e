# A resumed node made its Kafka source stale

**Found by** an independent tester (a model), as a regression of [subtracting the lead](kafka-clock-lead-hides-lag.md). After a 4 s suspension
of the producer's node, the source's views were refused for up to 7 s.

**Cause.** The Kafka listener used its client's estimate of cluster time, which stays behind for two refreshes. Correct timestamps looked fast.

**Fix.** The listener reads the node's `ClusterClock`, and uses the estimate only while that is not trusted.

**Tests.** `ClientBackendTest` and `ClusterClockTest.queuedFramesOfADeadPeerDoNotConfirmAStoppedClock`. Neither covers the wiring in `NodeServer`.
