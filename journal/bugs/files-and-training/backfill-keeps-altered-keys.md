# `backfill` stored rows under altered keys

**Found by** an independent tester (a model). With `--integer-keys`, `1.2345678E7`, `4713,0`, `4714.00` and the directory
`card_id=4712.0` became new keys. `--null-value` ignored directories, `--strings trim` ignored JSON, and `NA`, `nan` and `None`
each became one shared key.

**Cause.** One spelling of a float was known, and the string options lived in the CSV path alone.

**Fix.** Every format's strings and the directory names pass through `CellParser`, and the float pattern covers those spellings.
`4.000` stays rejected, since its mark may group thousands.

**Cost.** A real key such as `NA`, or a padded key in JSON or Parquet, needs `--strings verbatim`.

**Tests.** `AmbiguousTextTest` and `ParquetSourceTest.directoryKeyIsText`.
