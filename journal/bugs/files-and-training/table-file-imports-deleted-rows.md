# `backfill` imported a table's deleted rows

**Found by** a review.

**Symptom.** A Parquet file of a Delta, Hudi or Iceberg table was imported whole if it was named directly, as by a shell pattern.

**Cause.** `Datasets` checked only directories.

**Fix.** It checks the directories above a Parquet file too.

**Cost.** Such a file must be copied out of its table first.

**Test.** `LossyInputTest.versionedTableAndItsSubdirectoriesAreRefused`.
