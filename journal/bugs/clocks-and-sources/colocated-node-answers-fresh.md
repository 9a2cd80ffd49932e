# A second node on a suspended machine answered as fresh

**Found by** an independent tester (a model). Both nodes of one machine stopped for 7 s with their clocks. 18 of 40 HTTP reads through one were then
answered `FRESH` by the other, without writes that were 5.7 s old.

**Cause.** A client asked for a [clock check](suspended-node-answers-fresh.md) only from its preferred node and from nodes at its own address. It did not know the configured `machine`.

**Fix.** The routing table has an optional field with the nodes that share a machine, and the client checks all nodes of its own.
Checking every HTTP read would need no field, but would add a round trip to reads that the gateway's clock already protects.

**Cost.** An HTTP session read that another node of the same machine serves takes one more round trip. This was not measured.

**Superseded.** Nodes now [check every session read](client-suspended-with-its-node.md), so the field is gone. `SuspendedNodeTest` shows it.
