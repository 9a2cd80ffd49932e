# A training set with long lists ran out of memory at every rerun

**Found by** an independent tester (a model). **Fixed.**

A Parquet training set of 80,000 rows with a `last_n` of 1,000 exceeded DuckDB's 2 GB after all scans had ended.

**Cause.** A row group had 122,880 rows of any size. DuckDB's sort also holds that many rows in each thread while it merges, so CSV and JSON failed too.

**Fix.** A row group ends at 64 MB. A query that still exceeds the limit runs again on one thread, with `PRAGMA verify_parallelism`, which makes the sort merge 2,048 rows at a time. That pragma is meant for DuckDB's own tests, so check it at each upgrade. The sort also spills earlier. Lists of strings are no longer cast through JSON, which failed at 3,000 strings a row.

DuckDB cannot work on fewer than 2,048 rows. Rows of 60 KB were written, and rows of 100 KB fail with an error that says what to reduce.

Smaller row groups alone failed, on one thread too, and so did the pragma on four threads.

**Cost.** Such an output is attempted twice, and is written by one thread.

**Test.** `WorkDatabaseTest`.
