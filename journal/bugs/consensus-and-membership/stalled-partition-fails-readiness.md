# One stalled partition made every node unready

**Found by** an independent tester (a model). With one of 12 partitions stalled on all replicas, every `/readyz` was 503, so a load balancer refused the other 11.

**Cause.** A node judged only its own replicas.

**Fix.** The metadata leader's heartbeat lists the node's partitions that no peer serves fresh either. A node that has started ignores those.
The list is empty if no partition is fresh, and void without a leader, so a node that is cut off or can serve nothing stays unready.

**Cost.** The leader passes over a node's last report for each heartbeat.

**Tests.** `StalledPartitionReadinessTest`.
