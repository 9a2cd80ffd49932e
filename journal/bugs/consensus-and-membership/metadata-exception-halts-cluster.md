# An exception after a metadata delta halted every node

**Found by** a review. No input is known that triggers it, so the simulator injects the exceptions.

**Symptom.** Every node halts when it applies the same committed change, and again at each start. No command can then revert the change.

**Cause.** The [leader's check](planner-failure-halts-cluster.md) covers only the delta itself. The code that then reconciles the control plane, the
replicas, views, rekeys and topic readers ran unguarded.

**Fix.** `MetadataGuard` runs those steps, and retries a failed one each second with the newest metadata. Meanwhile the node is unready, refuses reads and writes with the
exception's text, and transfers its leaderships. It still replicates and takes commands. A step now marks its work as started only after it has submitted it, or a retry would skip that work.
The simulator fails any other run in which a step throws.

**Rejected.** Serving beside the failed step could answer from half-applied state. Exiting after a successful retry, for a clean state, can be a restart loop again.

**Limit.** An exception in other code, such as a replica's timers, still halts its process.

**Test.** `MetadataGuardTest`.
