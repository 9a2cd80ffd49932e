# `backfill` missed a header that was joined to a row

**Found by** an independent tester (a model).

**Symptom.** After `cat a.csv b.csv`, where `a.csv` had no final line ending, the rows of `b.csv` were stored with swapped columns.

**Cause.** A line with a time was never a header. It was rejected for its cell count, and the old columns stayed in use.

**Fix.** A row with too many cells, two of which are field names, ends the file with an error. If it ends in the current header, only that row is
rejected, as before. The line is not split, since the boundary between the last value and the first name can be ambiguous.

**Test.** `AmbiguousTextTest.otherHeaderJoinedToARowEndsTheFile` and `extraCellsThatChangeNoColumnRejectOnlyTheirRow`.
