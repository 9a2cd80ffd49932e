# A field replaced a training set's id column

**Found by** an independent tester (a model).

**Symptom.** With `event_id_field: order_id`, a field `event_id` overwrote the ids. An export renamed a field `Order_ID` to `Order_ID_1`.

**Cause.** `EventTable` took a field with the column's name for the id. DuckDB renames columns that differ only in case.

**Fix.** Only the declared id and time fields merge with their columns, and another gets the prefix `field_`. `OutputFile` writes the names of CSV and JSON itself.
For Parquet, the first fix refused the export, which 0.3.0 had written. Now `ParquetColumnNames` has DuckDB write an alias, and replaces it in the footer.

**Cost.** Such a file's footer is written twice.

**Test.** `FileCommandsIntegrationTest.fieldNamedLikeTheIdColumnGetsAPrefix`, `exportKeepsNamesThatDifferInCase` and `parquetExportKeepsNamesThatDifferInCase`.
