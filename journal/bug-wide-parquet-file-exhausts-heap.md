# A wide Parquet file exhausts a small heap

**Found by** an independent tester (a model). **Open.**

**Symptom.** `backfill` of 4 rows with 200 string columns fails with a heap of 384 MB. The default heap, a quarter of the machine's memory, read it. Nothing is lost.

**Cause.** The row reader of Hardwood 1.0.1 has batches of at least 16,384 values for each column that the stream names, whatever the row count, and reserves 32 bytes for each string.

**Not built.** That reader has no setting for the batch size, and no later release was available. The library's column readers have one, but return physical values, so `ParquetSource` would have to
convert every logical type and nested null itself. Until then, raise `-Xmx` in `FRESHPIPE_JAVA_OPTIONS`.

**Test.** `WideParquetTest.fileWith200StringColumnsIsRead`, an expected failure.
