# `init add-node` omitted the credentials file

**Found by** an independent tester (a model).

**Symptom.** The new node failed at its start, since its `credentials_file: s3.yaml` did not exist.

**Cause.** The command copied the first node's settings, but not the file that they name.

**Fix.** It copies that file with its permissions, if the first node's directory has it.

**Cost.** None.

**Tests.** `InitCommandTest#addedNodeGetsTheCredentialsFileThatItsSettingsName`.
