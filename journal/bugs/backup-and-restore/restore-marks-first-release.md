# `restore` reported a mark that release 0.1.0 discards

**Found by** an independent tester (a model), on separate processes.

**Symptom.** A backup of 0.1.0 was marked, and started with 0.1.0. The command succeeded, but a session then moved backward as `FRESH`.

**Cause.** The mark is a metadata cache of version 2. Release 0.1.0 takes that for damage, and has no restore epochs.

**Fix.** `restore` refuses the data of 0.1.0, and says how to go on with either release. Nothing can make 0.1.0 itself report a restore, so
its clients need new sessions.

**Cost.** To restore such a backup for this release, each node must first be started once, alone.

**Test.** `FirstReleaseRestoreTest`.
