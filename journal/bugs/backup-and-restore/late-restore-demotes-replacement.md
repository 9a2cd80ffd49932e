# A node that was restored late made a replacement a rehearsal

**Found by** an independent tester (a model). Two nodes of a replacement started without the third, which ran `restore` afterwards. The cluster erased a key, and the next restore of that backup served it again. 0.3.0 did not.

**Cause.** The third node saw a running replacement, its own cluster, and so recorded the default role of a rehearsal. Among the nodes' records, a rehearsal takes precedence.

**Fix.** A node that joins a restore which has started takes its role, unless `--role` declares one (`RestoreAttempt.resolveRole`). If that restore has no role, the node records none.

**Cost.** One more listing of the store for each `restore`.

**Test.** `RestoreRoleTest#lateNodeTakesTheRoleOfItsRunningCluster`; `scripts/mutate restore-roles`.
