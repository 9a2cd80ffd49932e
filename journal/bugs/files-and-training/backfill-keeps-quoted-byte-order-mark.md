# `backfill` stored a byte-order mark from within a key cell

**Found by** an independent tester (a model).

**Symptom.** A mark after the opening quote, or in the second column, sent the row to another key, with exit code 0.

**Cause.** The mark was handled only at the start of a line.

**Fix.** `CellParser` treats it as a space. So it rejects an id or a key that starts or ends with one, in every format, and `--strings trim`
removes it.

**Test.** `AmbiguousTextTest.byteOrderMarkWithinAKeyCellRequiresTheOption`.
