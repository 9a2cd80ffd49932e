# `recover metadata` took effect on an emptied node, but reported a failure

**Found by** an independent tester (a model), on separate processes. The command exited 1 with a 409, which invited a retry that trusts the empty disk.

**Cause.** The result listed only Raft groups, and a node without metadata has none.

**Fix.** The result also says that the node stopped waiting for a second peer, and the command prints that.

**Test.** `ForeignDataSimulationTest#operatorCanMakeAnEmptiedNodeAdoptTheMetadataOfItsOnlyPeer`; `scripts/mutate result-of-trusted-offer`.
