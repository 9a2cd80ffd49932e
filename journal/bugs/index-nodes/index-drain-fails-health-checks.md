# A drain of an index node failed the health checks of all index nodes

**Found by** an independent tester (a model), on separate processes.

**Symptom.** During a drain of one of three index nodes, `/readyz` failed on all three for 1.2 s with 300,000 rows. Reads stayed `FRESH`.

**Cause.** `IndexService.findUnreadyReason` counted arriving copies. [The earlier fix](../consensus-and-membership/drain-fails-health-checks.md) covered only replicas.

**Fix.** Once a node has been ready, it ignores a loading copy of a partition whose copies are moving. A loaded copy that is stale still counts.

**Cost.** A staying copy that reloads its views during such a move is ignored too.

**Test.** `IndexDrainReadinessTest`.
