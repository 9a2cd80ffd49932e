# A drain failed `/readyz` on all nodes

**Found by** an independent tester (a model), on separate processes.

**Symptom.** While one of four nodes was drained, no node was ready, although every read was `FRESH`. A load balancer would have had no target.

**Cause.** Every remaining node received a replica, and readiness required all of a node's replicas to serve.

**Fix.** Once a node has been ready, a replica of a moving partition counts only if it is a serving voter. After a start, all replicas count,
so a rolling restart still waits for them. **Cost.** None.

**Test.** `OperatorRecoveryTest.receiversOfADrainStayReady`.
