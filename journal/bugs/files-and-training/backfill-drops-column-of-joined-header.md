# `backfill` dropped the first column of a header that was joined to a footer

**Found by** an independent tester (a model). It was a regression from c74e9a4.

**Symptom.** After `cat a.csv b.csv`, the line `(50 rows)amount,card_id,...` became the header. All later amounts were null, with exit code 0.

**Cause.** Only a line with a time was checked for a joined header, and any other later header was trusted.

**Fix.** A later header with a new unknown name ends the file if it lacks a field that the previous header had, or that the name ends in. That
covers renamed columns too. A line that ends in the current header is rejected alone, unless the joined cell could be a name: reading `net_amount`
as `amount` would store wrong values. A time cell that ends in a column's name is no time.

**Cost.** A part that both drops a field and adds an unknown column must be imported separately. One input of `laterHeaderReplacesTheFirst` did
that, so it now names a field instead.

**Test.** `AmbiguousTextTest.repeatedHeaderJoinedToALineWithoutATimeRejectsOnlyThatLine`,
`laterHeaderWithAnUnknownNameForAMissingFieldEndsTheFile` and `otherHeaderJoinedToATruncatedTimeEndsTheFile`.
