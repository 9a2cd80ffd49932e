# An erasure was complete while members still had the key

**Found by** independent testers (models): in the WAL of a drained node, in that of a returned node without replicas, and in a `history.damaged-ID` directory.

**Cause.** Only a partition's current replicas purged and reported.

**Fix.** Each shard's `UnusedFilePurger` covers all other files, and `COMPLETE` needs that report from every member. While an erasure is open, a running node stays `DRAINING` until it has reported.
A damaged directory is deleted only once its replica has the whole history again. Otherwise the status names it.

**Failed attempt.** At first such drains never ended: a WAL without groups released no file. It now ends a purge with a batch of its own.

**Costs.** A move during a batch, or a drain during an erasure, can take one more purge of the WAL, up to 30 s later. A node of 0.3.0 sends no such report, and is not waited for.
A node that is drained while it is down, or before the erasure, is no member, and its disk must be destroyed.

**Tests.** `ErasureTest`: `runningNodeThatIsDrainedKeepsNoKey`, `completionWaitsForReturnedNodeWhoseReplicasHaveMoved` and `batchDeletesADamagedDirectory`.
