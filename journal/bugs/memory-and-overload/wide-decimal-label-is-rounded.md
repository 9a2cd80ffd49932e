# A label with over 38 decimal digits was rounded

**Found by** an independent tester (a model). A Parquet label column of a wider decimal type became a double, with no message.

**Cause.** DuckDB copies those columns, and has no wider decimal.

**Fix.** The command reads the files' schemas, and refuses such a column by name. It cannot tell which values a double would keep, since DuckDB rounds them as it reads.

**Test.** `IrregularLabelsIntegrationTest#decimalOfOver38DigitsIsRefused`.
