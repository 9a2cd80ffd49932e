# An `apply` between two `restore` commands left a rehearsal unready

**Found by** an independent tester (a model), before the release. One node restored a backup, the running original extended a retention, and the other nodes restored the same backup. No node became ready.

**Cause.** A restore takes some changes from the source's newest catalog, so the nodes restored different states, and refused each other.

**Fix.** Each command stores its streams and topic states. A node that such an attempt lacks restores those, unless an attempt with the present state exists. The first history id is still a hash of the state, so different states never join.

**Cost.** One small object for each restore. Commands that run at the same time as the `apply` can still differ, and must then be repeated.

**Test.** `StoreLineageTest#nodesOfOneRestoreAgreeDespiteAnApplyBetweenTheirCommands`.
