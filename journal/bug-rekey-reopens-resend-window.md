# A rekey reopens an id's resend window

**Found by** an independent tester (a model), in 16 of 600 random histories. **Open; no fix was built.** An id that is reused with a new time, over 2 minutes after its first live copy, is a `DUPLICATE` under the added key only.

| before the reuse | cause | a fix needs |
| --- | --- | --- |
| A backfill row, its live copy, and a rekey within 2 minutes. | The alias's copy has the log append time of the rekey. | Entries of aliases with a lag, which `IdLoadTask` and release 0.3.0 take for events. So it needs feature level 4. |
| A live event, a rekey over 2 minutes later, and an exact resend. | From reading: until it is sealed, the copy has a backfill row's slot in `RecentIds`, so the resend is a first live copy. | A flag in that slot. A live slot [starved the rekey](bug-rekey-starves-for-id-memory.md). |
| A row, its live copy, a rekey over 2 minutes later, and an exact resend. | From reading, and not reproduced: an alias whose window has ended is not copied. | Copying all aliases. `RekeyResends` then makes one scan for each row of an import that overlapped live traffic, so it must search in batches first. |

**Tests.** `RekeyLimitsTest.reusedIdCountsAfterTheWindowOfACopiedAlias` and `reusedIdCountsAfterAnExactResendOfAnOldCopy` are expected failures.
