# One failed read of the free disk space halted a node

**Found by** a review.

**Cause.** The periodic sample in `NodeServer` treated an `IOException` from `statvfs` as fatal.

**Fix.** It logs the error and keeps the previous sample. A file writer takes its own samples, and fails only its task.

**Cost.** Backfill admission uses an old sample for as long as the reads fail.

**Test.** `FreeSpaceSampleTest`, with the mutation `failed-free-space-sample`.
