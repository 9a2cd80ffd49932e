# A whole-second row hid its live event's time

**Found by** an independent tester (a model). A key has events at .100 and .900 of one second. The second is imported with a time in whole
seconds before it arrives live. `last` then stayed at the first.

**Cause.** Since [the fix for double counts](../files-and-training/live-event-after-backfill-row.md), the live event is a duplicate of the row, which is ordered at .000.
The log was the same whether the event's time was .050 or .900, so no order of its records could be right.

**Fix.** From feature level 2, the leader still answers `DUPLICATE`, but appends the live event as a *correction*: a flag of its log entry, and a negated source
time in a segment. `last` folds it like any live event. `last_n` also removes the row's value. The other functions skip it.

| risk | why it is safe |
| --- | --- |
| A resend appends a second correction. | A correction is a live copy, in the recent ids and in history. One is appended only if the row is the sole copy, and the lookup fails while history that could have another is missing. |
| `last_n` needs a value that it has discarded. | A correction only raises a value's order time, so the newest `n` are among the kept values and the correction. |
| Rows hold no event ids. | The update has the fingerprint of the row's value, from an evaluation at the row's time. The newest row of that second with that value is removed. |
| The fields differ. | That is a conflict, and the stored copy wins as before. |
| A client computes offsets from the last one. | Corrections precede the write's other records. |

| option | why not |
| --- | --- |
| Undo the earlier fix. | Every event that follows its row counts twice. |
| Order such a row at the end of its second. | An older row would overwrite newer live events of that second. |
| A retraction record and a replacement. | A read between the two would miss the event. |

`first` needed [a fix of its own](first-keeps-truncated-time.md).

**Cost.** Not measured: a second pass over a live write that had a history lookup, one more stored record for each correction, and the source time column in
replays of its segment. Two ties can differ from log order: a correction precedes its write's other events of the same millisecond, and of a second's rows with
equal values, the newest is removed. The second has [since been fixed](../duplicates-and-order/correction-removes-equal-row.md).

**Tests.** `EventOrderTest#liveEventAfterItsTruncatedRowIsOrderedByItsOwnTime`, `TimeCorrectionTest` and `CorrectionFoldTest`; `scripts/mutate corrections`.
`ConflictingCopyTest` had required a resend of the live event with a new time to be accepted
at once, which is a double count. It is now a duplicate for 2 minutes.
