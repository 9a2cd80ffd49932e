# Every Parquet file from fastparquet was refused

**Found by** an independent tester (a model). No release has it.

**Symptom.** `backfill` and `training-set --events` refused the output of `DataFrame.to_parquet(engine="fastparquet")`.

**Cause.** fastparquet pads each data page with 8 zero bytes, and gives an empty Thrift list the element type 0. Hardwood 1.1.0 refuses both.

**Fix.** The upgrade from Hardwood 1.0.1 is undone.

**Cost.** [A wide file](../memory-and-overload/wide-parquet-file-exhausts-heap.md) needs a large heap again.

**Test.** `FastparquetLayoutTest`.
