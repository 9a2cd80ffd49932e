# A reboot with one node down refused all reads

**Found by** an independent tester (a model), before the release. Three nodes with different `machine` names shared a host. It rebooted, and only two of them started. Every read of a view with a declared source was refused.

**Cause.** The third node kept its boot id from before the reboot, so it counted as a second kernel. The other two were then [one clock](../clocks-and-sources/one-machine-under-two-names.md), and waited for that of the third.

**Fix.** When a node registers another boot id, the metadata leader removes the former one from all nodes, unless a node that reports to it still has that id. A node that runs after all registers its id again.

Ignoring the ids of all nodes that are down would let two nodes of one host confirm each other's clocks while a real second host is down.

**Cost.** None.

**Test.** `SharedKernelTest#nodeThatStaysDownAfterARebootIsNoSecondKernel`.
