# An added key omitted a changed retry whose original followed a backfill row

**Found by** an independent tester (a model), in 9 of 2,607 keys of a differential test. After a backfill row and its equal live copy, a retry with a new time and another merchant did not count for that merchant after a rekey.

**Cause.** `RekeyConflicts` compared a retry only with live events. The live copy of a backfill row is an alias, but starts a resend window too.

**Fix.** Every record that starts a window can show that the retry's value changed.

**Test.** `RekeyTest#retryWithAnotherValueCountsIfItsLiveOriginalFollowedABackfillRow`.
