# Labels from a pipe were reported as missing

**Found by** an independent tester (a model). `training-set --events /dev/stdin` ended with "no such file or directory", although `backfill` read the same pipe. 0.3.0 has it too.

**Cause.** A job's description has each label file's real path, and an anonymous pipe has none.

**Fix.** A pipe gets a random id instead, so its job never resumes with another pipe's labels.

**Test.** `IrregularLabelsIntegrationTest#labelsAreReadFromAnAnonymousPipe`.
