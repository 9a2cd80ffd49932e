# A rekey reopened an id's resend window

**Found by** an independent tester (a model), in 16 of 600 random histories. **Fixed.** An id that was reused with a new time, over 2 minutes after its first live copy, was a `DUPLICATE` under the added key only.

| before the reuse | cause | fix |
| --- | --- | --- |
| A backfill row, its live copy, and a rekey within 2 minutes. | The alias's copy had the log append time of the rekey. | From feature level 4, it has a lag like an event's copy. |
| A live event, a rekey over 2 minutes later, and an exact resend. | Until it was sealed, the copy had only a backfill row's slot in `RecentIds`, so the resend was a first live copy. | A flag marks that slot. A live slot [starved the rekey](rekey-starves-for-id-memory.md). |
| A row, its live copy, a rekey over 2 minutes later, and an exact resend. | An alias whose window had ended was not copied. | From feature level 4, it is. It stays out of `AliasFilters`, so it causes no search. |

A row and its lagged alias have slots with one hash, so `discardRecord` now removes only a slot of the discarded record's kind.

**Failed attempt.** At first the flag also applied to writes of erased keys. A rekey stores an erased row as a lagged live record, so the row's first live copy left no masked alias, and its retry counted. Those writes now ignore the flag.

**Cost.** An entry of aliases can have a lag, which needs feature level 4. A rekey writes one more record for each backfill row that has a live copy, as a key from the start does. Its time was not measured.

**Tests.** `RekeyLimitsTest.reusedIdCountsAfter*`, `RekeyResendsTest.resendWindowsOutlastTheRekey` and `RecentIdsTest.discardingALaggedAliasKeepsItsBackfillRow`.
In 6,000 random histories with exact resends, restarts and killed nodes, 411 answers differed from those of a stream that always had the key, and 74 after the fix. All 74 are of [erased keys](../erasure/erased-id-is-reused.md). One of them is new, and in it only the other stream's answer changed.
