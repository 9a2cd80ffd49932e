# With index nodes, a follower finished a replay without permits

Found by an independent tester (a model), by reading, and reproduced in the simulator. A version is `READY` once the index copies have it. A replica that had not
finished then treated the rest as a recovery, which takes no permits, and keeps the node from being ready.

Such a replica now finishes on slack, since no read waits for its rows. It becomes a recovery as soon as an index copy asks for missing rows, because a waiting
copy leaves no slack, or when the cluster has no index nodes any longer. A restart is a recovery as before.

Rejected: making `READY` wait for all replicas, which one full disk would block.

Cost: a copy that changes its feeder soon after `READY` may wait longer for that feeder's base.

Test: `UnfinishedFollowerTest`.
