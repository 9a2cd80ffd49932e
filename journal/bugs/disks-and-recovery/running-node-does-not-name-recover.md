# After the loss of two disks, no `/readyz` named `recover`

**Found by** an independent tester (a model). **Fixed.**

**Symptom.** Nodes 1 and 2 started with empty disks beside node 3. They said `the replica is not yet a voter`. Node 3 said that its watermark was old, and its status had no remedy.

**Cause.** The readiness check of a group that awaits promotion omitted its blocked reason. A replica that keeps running collects no reports, so it has no such reason.

**Fix.** That check gives the blocked reason. A replica with no leader names two voters that have restarted and not rejoined, in `/readyz` and the status.
It cannot tell whether their disks are old, so it refers to their `/readyz`. Only messages change.

**Test.** `MajorityRestoreTest.everyNodeNamesRecoverWhileTwoEmptiedNodesWait`.
