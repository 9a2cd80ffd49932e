# A wide Parquet file exhausts a small heap

**Found by** an independent tester (a model). **Open.**

**Symptom.** `backfill` of 4 rows with 200 string columns fails with a heap of 384 MB. The default heap, a quarter of the machine's memory, read it. Nothing is lost.

**Cause.** The row reader of Hardwood 1.0.1 has batches of at least 16,384 values for each column that the stream names, whatever the row count, and reserves 32 bytes for each string.

**Not built.** That reader has no setting for the batch size. The library's column readers have one, but return physical values, so `ParquetSource` would have to
convert every logical type and nested null itself.

**Failed attempt.** Hardwood 1.1.0 sizes a batch by its bytes, and read the file in 128 MiB. It was undone, since it [refuses fastparquet's files](../files-and-training/fastparquet-files-are-refused.md).

**Mitigation.** A file whose string buffers alone exceed the heap is refused before it is read. That error, and a command's `OutOfMemoryError`, say to raise `-Xmx` in `FRESHPIPE_JAVA_OPTIONS`.

**Test.** `WideParquetTest.fileWith200StringColumnsIsRead`, an expected failure, and `errorNamesTheRequiredHeap`.
