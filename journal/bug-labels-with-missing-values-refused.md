# Labels that 0.3.0 read were refused or retyped

**Found by** an independent tester (a model). `NA` in a second `long` key, or a bare `NaN` in JSON Lines, failed `training-set`. One `-0` made a CSV column text.

**Cause.** Since labels [use the import's readers](bug-labels-changed-or-refused.md), every key was converted, and JSON was strict. `LabelType` had no pattern for `-0`.

**Fix.** An invalid key is ignored if the row has a valid one. Labels may have `NaN` and `Infinity`, and `NaN` as an id or key is a missing value. `-0` is an integer.

**Still open.** These are refused with an error, although 0.3.0 read them: Brotli Parquet, a JSON array, JSON objects of several lines, a CSV heading with a line break, rows with a trailing comma, a repeated key column, and columns that differ only in case.
No fix was attempted. The earlier reader was not restored, since it changed values silently.

**Cost.** None in speed or format.

**Tests.** `IrregularLabelsIntegrationTest`, which has an expected failure for each open case.
