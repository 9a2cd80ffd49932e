# A scan waited on a replica without slack

**Found by** an independent tester (a model). **Fixed.**

One node's index commits took 3 s. `export` and `compare` were still running after a minute, and `explain` gave 503, although two replicas were healthy. A rekey's scans use the same path.

**Cause.** The node opened the scan, had no slack to run it, and answered each poll with `THROTTLED`. The client stays with a replica on that answer, for any length of time.

**Fix.** A node without slack closes the scan with `OVERLOADED`, and the client continues at the next replica, without a timeout.
It does so after 1 s if the scan has not started, and after 30 s if it has, so that an election discards no work.

**Cost.** A scan that moves repeats the work since its last page.

**Test.** `ScanWithoutSlackTest`.
