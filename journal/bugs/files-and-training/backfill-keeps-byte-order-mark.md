# `backfill` stored a byte-order mark in a key

**Found by** an independent tester (a model).

**Symptom.** After `cat header.csv part1.csv part2.csv`, each part's first row went to another key, with exit code 0.

**Cause.** The mark was removed only at the file's start and in headers. JSON Lines removed it only at the start too.

**Fix.** `ByteOrderMarkFilter` removes it at the start of every line, before either parser. Removing it from the parsed cell would be too late
for a quoted one.

**Cost.** U+FEFF directly after a line break inside a quoted cell is removed too.

**Test.** `AmbiguousTextTest.byteOrderMarkOfAConcatenatedFileIsSkipped`.
