# No replay ended while an index node was down

**Found by** a review; an independent tester (a model) showed it on separate processes.

**Symptom.** With one of two index nodes down, a new version stayed `REPLAYING`, with no `hold_reason`.

**Cause.** `ReadinessTracker` required two serving hosts for each partition. That tolerates one failure among three replicas, but none among two index copies.

**Fix.** If only one copy of a partition is running, that copy suffices. With none running, the version still waits. A copy that returns loads
the version before it answers for it, as a replica does.

**Cost.** A version can be `READY` and promoted with one copy, like every older version during that failure. The replicas keep its history.

**Tests.** `IndexCopyAvailabilityTest`, and the mutation `ready-with-one-index-copy`.
