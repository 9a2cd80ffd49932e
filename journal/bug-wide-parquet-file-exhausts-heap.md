# A wide Parquet file exhausted a small heap

**Found by** an independent tester (a model).

**Symptom.** `backfill` of 4 rows with 200 string columns failed with a heap of 384 MB. Nothing was lost.

**Cause.** The row reader of Hardwood 1.0.1 had batches of at least 16,384 values for each column that the stream names, whatever the row count, and reserved 32 bytes for each string.

**Fix.** Hardwood 1.1.0 sizes a batch by its bytes. Both releases gave equal values for 36 types of column, in both page versions and five codecs.

**Cost.** That release ignores a logical type that its column cannot have, so a `DECIMAL(10, 2)` in 32 bits would lose its scale. Such a column is now refused.

**Tests.** `WideParquetTest`, and `ParquetSourceTest.decimalWithAPrecisionAboveItsPhysicalTypeIsRefused`.
