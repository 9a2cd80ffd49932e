# A label's bare `NaN` made a training set invalid JSON

**Found by** an independent tester (a model). With `NaN` beside booleans or text in a JSON label column, the output had a bare `NaN`. 0.3.0 wrote a string.

**Cause.** Labels [may have these constants](labels-with-missing-values-refused.md), and only columns of doubles converted them.

**Fix.** A column of JSON values has them as strings too, at any depth.

Another tester found the same in the structs, maps and nested lists of Parquet labels, as in 0.3.0. Those now take the same conversion. CSV has them as JSON too, instead of DuckDB's display text.
Converting each such column by itself rounded its decimals, since DuckDB parses that JSON again. So the whole line is converted (`#nestedDecimalsKeepEveryDigit`).

**Tests.** `IrregularLabelsIntegrationTest#nonFiniteJsonNumbersBesideOtherTypesAreStrings` and `#nonFiniteNumbersInNestedParquetColumnsAreStrings`.
