# A whole-second row hides later events with its id

**Found by** a review, and reproduced in the simulator. Two backfill rows have one key and id, at .000 and .100 of a second. The second is a `DUPLICATE`, even if it is another event.
Live events are not affected, since they are duplicates for 2 minutes anyway.

**Cause.** A whole second [matches any time in that second](immutable-events.md), because exports truncate times.

**No rule on the rows is right in both of these executions.**

| execution | the row at .000 | the row at .100 |
| --- | --- | --- |
| 1 | An event at exactly that time. | Another event with that id. |
| 2 | A truncated export of an event at .100. | An exact export of it. |

The bytes can be equal in both, also if the fields differ: an export may lack a column, or round one. Accepting the second row [counts an event twice](bug-live-event-after-backfill-row.md), silently.
Refusing it reports a `conflict` whenever a field differs, and needs an id that is reused within one second.

| design, none of them built | why not |
| --- | --- |
| Rows with different fields are different events. | An export without one column would count every event twice. |
| A whole second absorbs only the first of the later rows. | With rows at .000, .100 and .200, either of the last two can be the copy. If it is the last, that event counts twice and the other is lost. |
| Each row records whether its file has milliseconds. | It helps only files with one precision, and a pipe's is unknown at its first row. It needs a bit in requests, entries, segments and both kinds of lookup. It is what is left to try. |

**Tests.** `WholeSecondIdTest` has both executions. The first is an expected failure.
