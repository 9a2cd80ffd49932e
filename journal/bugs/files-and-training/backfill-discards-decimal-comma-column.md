# One cell made `backfill` discard a column's decimal commas

**Found by** an independent tester (a model).

**Symptom.** An ignored column had `12,50` in 100 rows and `3,20-` in one, or `12,50 kr`. The amount `1.250` was stored as 1.25, with exit code 0.

**Cause.** Other columns had their own short list of units, and one cell outside it made the column text.

**Fix.** All columns share one removal of signs and units. Text cancels a column only if it is most of the cells with a comma. A list such as
`10,20,30` still cancels it, since most lists may have two items.

**Cost.** A file whose only fractions look like `1.250` needs `--decimal-mark` if a text column repeatedly looks like `Flat 2,30`.

**Test.** `AmbiguousTextTest.signUnitOrRemarkKeepsTheEvidenceOfAColumn`; `textInAnIgnoredColumnIsNoEvidence` has the valid files.
