# `backfill` skipped incomplete rows above the header

**Found by** an independent tester (a model).

**Symptom.** Rows above the header with a null value, with `N/A` or with one cell fewer were skipped, with exit code 0.

**Cause.** One of the lines had to be a complete, valid row. Otherwise all were titles.

**Fix.** A time, an id and a key suffice, whatever the cell count and the other values. A line with two dates that is no valid row is still a
title, such as `From,DATE,to,DATE`.

**Cost.** A title such as `Exported,2027-01-07,by Alice` is listed as rejected, with exit code 1. The rows are imported.

**Open.** A row with only a key and a time has the same cells as the title `Exported,2027-01-07,`, which c74e9a4 skipped rightly, so no rule on
that line separates them. Rows in another column order, and invalid rows with two dates, also still count as titles. No rule was tried for those.

**Test.** `AmbiguousTextTest.incompleteOrInvalidRowAboveTheHeaderIsRejected`. `rowThatLooksLikeATitleIsRejected` is expected to fail.
