# One exception could halt every node in turn

**Found by** a review. No input is known that triggers it.

**Cause.** An unchecked exception halts a process. The metadata's planners ran unguarded on each new leader, and no node can skip a committed delta.
Retention compiled `group_by` unguarded on every replica, also for a version that had failed to compile.

**Fix.** The leader encodes, decodes and applies each delta before it proposes it. `PlannerGuard` confines a failure to its planner and puts it in the status,
and a command gets an error. The simulator fails a run that ends with such a failure. Retention keeps the expired events of a stream whose definitions do not compile, until that version is dropped.

**Cost.** The leader encodes each delta twice and decodes it once more. This was not measured.

**Tests.** `PlannerGuardTest`, `GroupRetentionTest#groupThatDoesNotCompileKeepsEveryRecord`.
