# A whole-second row hides its live event's time

**Found by** an independent tester (a model). This is open. A key has events at .100 and .900 of one second. The second is imported with a time in whole
seconds before it arrives live. `last` then stays at the first.

**Cause.** Since [the fix for double counts](bug-live-event-after-backfill-row.md), the live event is a duplicate of the row, which is ordered at .000.

| option | why not |
| --- | --- |
| Undo that fix. | It is worse: every event that follows its row counts twice in each sum and count, and appears twice in `last_n`. This bug also needs two events of one key in one second. |
| Order such a row at the end of its second. | An older row would overwrite newer live events of that second. |
| Append the live event as a correction of the row's time. | It needs a new kind of record in the log and in segments. Rows hold no event ids, so `first`, `last_n` and the buckets could not find the value to move. It was not built. |

Exports with milliseconds are not affected.

**Test.** `EventOrderTest.liveEventAfterItsTruncatedRowIsOrderedByItsOwnTime` is an expected failure.
