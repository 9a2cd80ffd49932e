# `backfill` skipped rows above the header

**Found by** an independent tester (a model).

**Symptom.** After `sort export.csv`, 30 of 31 rows were missing, with exit code 0.

**Cause.** Every line above the header counted as a title.

**Fix.** Lines with the header's cell count and a time are rejected, if one of them converts and has an id, a key and a value, where the header
has such columns. Count and time alone would reject a title that a spreadsheet padded, such as `Exported,2027-01-07,,,`. The rows are not
imported, since they may come from a file with other columns. If no line above the header is such a row, all still count as titles.

**Test.** `AmbiguousTextTest.rowsAboveTheHeaderAreRejected`; `titleWithATimeIsSkipped` has the valid files.
