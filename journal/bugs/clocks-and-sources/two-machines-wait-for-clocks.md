# Waits in a cluster of two machines (partly open)

**Found by** an independent tester (a model) who read the code, and reproduced in the simulator. Nodes 1 and 2 share a machine.

**Slow reads.** Only node 3 can verify the others' clocks. After its crash, each session read waited for the next heartbeat's proof. The read now requests a proof.
If node 3 led the partition, reads still wait for the election: nodes 1 and 2 cannot tell its crash from their own suspension.

**A restart waits (open).** At feature level 1, a restarted node stays unready while the two clocks differ by over 1 s, which stops a rolling upgrade. It names the clocks,
and is ready once they agree. It receives the same frames whichever clock is right, and a peer of the previous release sends no cluster time.
That release took the clock of the machine with more nodes, which [gave wrong answers](sampled-clocks-set-time.md) if that clock was the wrong one.

**A misleading error.** A node with no cluster time failed reads with `the replica is still building view`. The error now names the clocks.

**Tests.** `TwoMachinesTest`, in which `nodeRestartsWhileTheClocksDiffer` is the expected failure, and `WrongClocksTest.readOnANodeWithNoTrustedTimeNamesTheClocks`.
