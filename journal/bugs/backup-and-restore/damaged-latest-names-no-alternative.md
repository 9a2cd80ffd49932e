# A damaged `latest` named no other id

**Found by** an independent tester (a model), as a lead. The simulator reproduces it.

**Symptom.** A restored cluster was killed 2 s after it became ready, before one partition had stored a manifest. `latest` selects such a cluster, and failed with only `the object store has no manifest of partition 2`. The upload of its source was intact.

**Cause.** Only the errors for an unknown or ambiguous id listed the others.

**Fix.** This error names the selected cluster, and lists the ids too. The restore does not fall back by itself, since a lost manifest looks the same, and an earlier id lacks all that the later cluster has acknowledged.

**Test.** `RestoreRoleTest#latestListsTheIdsIfAReplacementStoppedBeforeItsFirstManifest`.
