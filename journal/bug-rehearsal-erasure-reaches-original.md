# A rehearsal's erasure reached the original

**Found by** a review, and reproduced by an independent tester (a model).

**Symptom.** A key was erased only in a rehearsal. The original lost its events at its next restore.

**Cause.** A stored erasure had no owner, so every cluster imported all of them.

**First fix.** `erasure_owners/` names the cluster that accepted each erasure. A cluster imported its own, its ancestors', and another's from between its source's last upload and its own start. Importing only the ancestors' would bring a key back when one backup is restored twice.
That inferred the role from times. A rehearsal's erasure after the original's last run still applied, and [a replacement's was skipped](bug-returned-original-undoes-erasure.md) if the original ran again.

**Fix.** Each restore records its role (`RoleRecord`). Without `--role`, `RoleSelector` watches the store: the copy is a rehearsal if its source or that one's replacement is uploading. An erasure applies if only replacements lead to its cluster.
`LaterCatalogs` and the choice of `latest` made the same inference, and now read the role. The times remain only for restores of earlier builds.

**What no rule can decide.** The store has the same objects after a rehearsal of a stopped cluster and after its replacement, and likewise for a copy of a running cluster that later takes over. Only the operator knows, so `restore` prints the role and `backup set-role` changes it.
Where later evidence contradicts a default that would delete events, the next restore is refused until then.

**Cost.** One more object for each erasure and each restored node. A restore within a minute of the source's last upload waits up to 6 s. A copy that takes over from a running cluster needs `--role replacement`. Erasures of 0.3.0 have no owner, and still apply to all.

**Tests.** `RestoreRoleTest`; `ErasureIntegrationTest#restoreBeforeTheBatchSuppressesTheResendOfALostEvent` for the default on processes; `StoreLineageTest` for restores without a role.
