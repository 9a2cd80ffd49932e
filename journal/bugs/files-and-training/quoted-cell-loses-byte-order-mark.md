# `backfill` removed U+FEFF from a quoted cell

**Found by** a review.

**Symptom.** The character vanished if it followed a line break.

**Cause.** `ByteOrderMarkFilter` took every line for a row.

**Fix.** It follows the file's quoting.

**Cost.** None.

**Test.** `AmbiguousTextTest.byteOrderMarkWithinAQuotedCellIsKept`.
