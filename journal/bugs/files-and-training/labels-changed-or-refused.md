# Labels were changed, and ordinary label files were refused

**Found by** an independent tester (a model).

**Symptom.** Partition columns vanished, 0.4 became 0, `false` became text, and `1.250` became 1.25. A column `rowid`, a line of spaces or 200 columns failed the command.

**Cause.** `LabelFile` was a second reader, built on DuckDB's detection of dialects and types.

**Fix.** `LabelReader` uses the import's readers, with a mapping of only the id, time and keys. `LabelType` infers a type only if it holds every value.
DuckDB still copies the other columns of Parquet files, since the import's reader has no lists or maps.

**Cost.** Labels have the import's limits: no JSON array, and no Brotli. A resumed job reads them again.

**Test.** The label tests of `FileCommandsIntegrationTest`.
