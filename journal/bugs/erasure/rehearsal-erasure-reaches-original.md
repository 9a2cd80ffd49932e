# A rehearsal's erasure reached the original

**Found by** a review, and reproduced by an independent tester (a model).

**Symptom.** A key was erased only in a rehearsal. The original lost its events at its next restore.

**Cause.** A stored erasure had no owner, so every cluster imported all of them.

**First fix.** `erasure_owners/` names the cluster that accepted each erasure. A cluster imported its own, its ancestors', and another's from between its source's last upload and its own start. Importing only the ancestors' would bring a key back when one backup is restored twice.
That inferred the role from times. A rehearsal's erasure after the original's last run still applied, and [a replacement's was skipped](returned-original-undoes-erasure.md) if the original ran again.

**Fix.** Each restore records its role (`RoleRecord`). Without `--role`, `RoleSelector` watches the store: the copy is a rehearsal if its source or that one's replacement is uploading. An erasure applies if only replacements lead to its cluster.
`LaterCatalogs` and the choice of `latest` made the same inference, and now read the role. The times remain only for restores of earlier builds.

**Second fix.** A cluster stops. Its backup is restored without `--role`, the copy erases a key and stops, and the backup is restored again. The original never runs again.

| execution | the copy was | the second restore must |
| --- | --- | --- |
| 1 | a rehearsal | keep the key's events, which nobody has erased in production |
| 2 | the replacement | omit them before it serves |

All commands, disks and objects are equal. The restore omitted the events, as 0.3.0 does, and so lost them in execution 1. A review (a model) noted that ambiguous input may be refused.
The second restore now names the copy, and is refused until `backup set-role`. That holds for each replacement by default between the backup's cluster and the one that erased the key.
The import makes the same check, for an erasure that follows the command; `status` then has the reason.

**Rejected.** Taking a copy at the original's addresses for a certain replacement. A local rehearsal on the default ports has them too.

**Cost.** One more object for each erasure and each restored node. A restore within a minute of the source's last upload waits up to 6 s. A copy that takes over from a running cluster needs `--role replacement`. Erasures of 0.3.0 have no owner, and still apply to all.
After a replacement without `--role` has erased a key, a restore of the original's backups needs one `backup set-role`, and so does a late node of that replacement. The tester's script for [a late node](../backup-and-restore/late-restore-demotes-replacement.md) is execution 2, and so needs that command too.

**Tests.** `RestoreRoleTest`; `scripts/mutate ambiguous-role-is-refused import-needs-a-declared-role`; `ErasureIntegrationTest#restoreBeforeTheBatchSuppressesTheResendOfALostEvent` for the default on processes; `StoreLineageTest` for restores without a role.

Checked by a review (a model): the script with that command is as strict, since it first requires the refusal, which a cluster that had become a rehearsal would not cause.
