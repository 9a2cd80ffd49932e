# A running backup was listed as `INCOMPLETE`, and deleted

**Found by** an independent tester (a model).

**Symptom.** A cleanup job deleted an `INCOMPLETE` backup through another node. `backup create` succeeded too, and its backup was gone.

**Cause.** A running command and a failed one left the same objects.

**Fix.** A failed command now records that. Without that record or the backup's, it is `RUNNING` for 5 minutes, and cannot be deleted. `create` also ends with a check of its pins.

Refusing the deletion alone is not enough, since the backup may complete between the list and the deletion. The tester's script needs a list that shows the running backup as `INCOMPLETE`, so it now ends in its setup.

**Cost.** The API has one more state.

**Tests.** `BackupRepairTest#runningBackupCannotBeDeletedUntilItFailsOrIsAbandoned`.
