# The status omitted a missing second clock

**Found by** an independent tester (a model). Two nodes shared a kernel, and the third was down. Every read of a topic's views was refused, while the status had only a warning that a node was down.

**Cause.** A source's age needs [two machines' clocks](../../sum-of-clocks.md), and nodes on one kernel [count as one](one-machine-under-two-names.md). The status compared only ages.

**Fix.** If a stream has a source and only one of the replicas' machines runs, the status has a critical problem that names its nodes.

`/readyz` stays 200. Those nodes still take writes and serve the other views, and a load balancer would have no node left.

**Cost.** None.

**Test.** `StatusProblemsTest#sourceWithoutASecondClockIsCritical`.
