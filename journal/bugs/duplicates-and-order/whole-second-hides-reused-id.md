# A whole-second row hides later events with its id

**Found by** a review, and reproduced in the simulator. Two backfill rows have one key and id, at .000 and .100 of a second. The second is a `DUPLICATE`, even if it is another event.
Live events are not affected, since they are duplicates for 2 minutes anyway.

**Cause.** A whole second [matches any time in that second](../../immutable-events.md), because exports truncate times.

**No rule on the rows is right in both of these executions.**

| execution | the row at .000 | the row at .100 |
| --- | --- | --- |
| 1 | An event at exactly that time. | Another event with that id. |
| 2 | A truncated export of an event at .100. | An exact export of it. |

The bytes can be equal in both, also if the fields differ: an export may lack a column, or round one. Accepting the second row [counts an event twice](../files-and-training/live-event-after-backfill-row.md), silently.
Refusing it reports a `conflict` whenever a field differs, and needs an id that is reused within one second.

| design that was not built | why not |
| --- | --- |
| Rows with different fields are different events. | An export without one column would count every event twice. |
| A whole second absorbs only the first of the later rows. | With rows at .000, .100 and .200, either of the last two can be the copy. If it is the last, that event counts twice and the other is lost. |

## Failed attempt: a recorded precision

A row on a whole second could be marked as exact, and then matched no other time. The mark was a record kind in requests, log entries, segments and a rekey's copies, and both kinds of lookup honored it.
But no input states its precision: epoch milliseconds, Parquet timestamps and `.000` look the same after a truncation. So `backfill` inferred the mark, by two rules. Each ran once on three nodes.

| import | true count | no mark, by the rule | marked if any nearby row has milliseconds | marked if one of its id and second has |
| --- | --- | --- | --- | --- |
| One file has 100 ids at .000 and .100, with different fields. | 200 | 100, and conflicts | 200 | 200 |
| The same, in two files. | 200 | 100, and conflicts | 200 | **100**, and conflicts |
| A truncated and an exact export, in two files. | 100 | 100 | 100 | 100 |
| The same, concatenated. | 100 | 100 | **200** | **200** |
| A file has 100 live events, half of them truncated. | 100 | 100 | **150** | 100 |
| freshpipe's own `export` of 50 truncated and 50 exact rows, and then an exact export of all. | 100 | 100 | **150** | 100 |

Every excess count came with the exit code 0, and cannot be corrected. It affects each truncated row, while the bug needs a reused id, and reports a conflict if a field differs. So the attempt was discarded.
A mark that also needs different fields would still count an event twice if concatenated exports differ in a column: that is execution 2 in one file.

To import such a conflict as another event, give it another id, or add 1 ms to the row on the whole second before the first import.

**Tests.** `WholeSecondIdTest` has both executions. The first is an expected failure. Both rules fail `FileCommandsIntegrationTest.truncatedRowCountsOnceBesideRowsWithMilliseconds`.

A review (a model) found that the proof holds for input that does not state its precision.
