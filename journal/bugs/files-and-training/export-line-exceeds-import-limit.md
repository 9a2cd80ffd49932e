# An exported line exceeded the import's limit

**Found by** an independent tester (a model). `backfill` rejected the JSON export of a valid event with 200,000 control characters. 0.3.0 has it too.

**Cause.** A line could have 4 characters for each byte of the largest event, and JSON's escapes take 6.

**Fix.** It can have 8. The prefix that shows a file's format keeps its length.

**Test.** `RowSourcesTest#jsonLineWithAnEscapeForEachByteOfALargeEventIsRead`.
