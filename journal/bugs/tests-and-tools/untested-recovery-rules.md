# Two safety fixes had no test

**Found by** reviews.

| rule | test | mutation |
| --- | --- | --- |
| A replica stops if its commit index exceeds the leader's log, as after a `recover` without it. | `OperatorRecoveryTest.replicaStopsIfItsGroupWasRecoveredWithoutItsCommits` | `commit-beyond-leader-log` |
| Recovery evicts a WAL file from the page cache before it reads it. | `DiskWalTest.ignoresPagesThatAFailedSyncLeftOnlyInThePageCache` | `evict-before-wal-recovery` |

A real failed fsync needs a failing block device. The second test instead gives `WalRecovery` an eviction that reverts the file to its durable
contents. It checks the order of eviction and read, and not the kernel.
