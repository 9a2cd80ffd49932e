# A discarded version's base was served for the next version

**Found by** an independent tester (a model), on separate processes.

**Symptom.** A backup was copied over `data_dir` without emptying it. The corrected version 2 then had the values of the discarded one.

**Cause.** A base is named by its group id, and the restored catalog assigned that id again. Bases beyond the catalog's ids were kept
on purpose, since the cached catalog may be outdated.

**Fix.** A starting node deletes the bases whose ids its catalog has not assigned; index nodes already delete all of theirs. Later
segments are as dangerous, since one that was rewritten without a dropped stream supersedes the restored one. So `restore` also refuses
such a directory. It recognizes it by a `VersionMarker`, whose name differs for each metadata version and so survives the copy.

**Cost.** A crash just after an `apply` can discard the first bases of its replay. Each write of the metadata cache creates one empty file.

**Tests.** `ForeignDataSimulationTest#startDeletesBasesOfUnassignedIds` and `#restoreRefusesABackupThatWasCopiedOverLaterData`.
