# `finalize-upgrade` succeeded while a node returned with the previous release

**Found by** an independent tester (a model), on separate processes. The node then exited, and could not be rolled back.

**Cause.** The command waits for a message from every node. The older process's registration was that message, but reached the metadata only
at the next periodic scan, after the command.

**Fix.** A registration with other feature levels starts the scan at once, and scans precede commands.

**Not covered.** By reading: if a new leader's heartbeat reaches the older process first, its report can precede its registration.

**Test.** `FinalizeDuringRollbackTest`; `scripts/mutate release-before-finalization`.
