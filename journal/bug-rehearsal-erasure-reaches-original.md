# A rehearsal's erasure reached the original

**Found by** a review, and reproduced by an independent tester (a model).

**Symptom.** A key was erased only in a rehearsal. The original lost its events at its next restore.

**Cause.** A stored erasure had no owner, so every cluster imported all of them.

**First fix.** `erasure_owners/` names the cluster that accepted each erasure. A cluster imported its own, its ancestors', and another's from between its source's last upload and its own start. Importing only the ancestors' would bring a key back when one backup is restored twice.
That inferred the role from times. A rehearsal's erasure after the original's last run still applied, and [a replacement's was skipped](bug-returned-original-undoes-erasure.md) if the original ran again.

**Fix.** Each restore records its role (`RoleRecord`). Without `--role`, `RoleSelector` watches the store: the copy is a rehearsal if its source or that one's replacement is uploading. An erasure applies if only replacements lead to its cluster.
`LaterCatalogs` and the choice of `latest` made the same inference, and now read the role. The times remain only for restores of earlier builds.

**What no rule can decide.** A cluster stops. Its backup is restored without `--role`, the copy erases a key and stops, and the backup is restored again. The original never runs again.

| execution | the copy was | the second restore must |
| --- | --- | --- |
| 1 | a rehearsal | keep the key's events, which nobody has erased in production |
| 2 | the replacement | omit them before it serves |

All commands, disks and objects are equal, so a rule does the same in both. It has three choices. Keeping the events serves an erased key in 2. Omitting them loses events in 1. Refusing either restore, or the erasure, until the role is declared stops execution 2, in which the operator follows the manual of 0.3.0, which has no `--role`, after a disaster.
The second choice is that of 0.3.0, and the only one that keeps its promises. It also destroys nothing: the backup keeps the events, and a restore after `backup set-role` has them. `restore` prints the role.
Where later evidence contradicts a default that would delete events, the next restore is refused until then. A copy of a running cluster that later takes over is the same case, with the opposite default.
`RestoreRoleTest#restoreSkipsTheErasureOfAnUndeclaredRehearsalOfAStoppedCluster` is expected to fail.

**Cost.** One more object for each erasure and each restored node. A restore within a minute of the source's last upload waits up to 6 s. A copy that takes over from a running cluster needs `--role replacement`. Erasures of 0.3.0 have no owner, and still apply to all.

**Tests.** `RestoreRoleTest`; `ErasureIntegrationTest#restoreBeforeTheBatchSuppressesTheResendOfALostEvent` for the default on processes; `StoreLineageTest` for restores without a role.

A review (a model) found that the executions are equal, but that this does not exclude a fix. The input is ambiguous, so the second restore can refuse until `backup set-role` whenever a copy with a default role has erased a key, as it already does if the original outlived the copy. That costs one command, and an upgrade step.
