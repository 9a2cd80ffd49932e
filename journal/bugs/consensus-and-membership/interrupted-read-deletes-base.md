# A failed `bench format` deleted a base of its template

**Found by** a developer (a model), when a format's target was deleted under it.

**Symptom.** Later runs reported one view's seeded counts as lost writes.

**Cause.** The failure interrupted the other copies. An interrupt closes a file channel, and `BaseFileReader` discarded a local file after
any failed read.

**Fix.** An interrupt fails the read, and the file stays. Nodes do not interrupt the threads that read files.

**Test.** `DiskFileStoreTest#interruptedCopyKeepsItsSourceBase`; `scripts/mutate bench-tools`.
