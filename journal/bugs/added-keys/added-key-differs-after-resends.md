# An added key differs from one that the stream always had

**Found by** a review, an independent tester (a model) and a differential test. **Partly fixed.** A rekey sees only what the earlier keys stored, and copies each first key apart.

## Fixed

| events from before the rekey's end | effect under the added key |
| --- | --- |
| A live resend has another value for the key, and a new time or a backfill row as its event. | It did not count for that value. |
| Such a resend follows a backfill row's live copy, and the rekey starts over 2 minutes later. | The same: the search got no alias whose window had ended. |
| A backfill row's live copy arrives in the window of an event with its id and another value. | It started no window, so its retry counted twice. |
| An id is reused after its first key's window, but within that of a retry that changed the value. | Both counted. |
| A changed retry's event time is over 4 minutes from its first attempt's. | It did not count for that value, since the search was by event time alone. |
| A backfill row, a live event with its id and another time, and then the row's live copy. | The event was **lost**: `RekeyResends` took the row's copy for the event's resend. |

The first key's verdict is not the added key's, since each value has its own resend window. `RekeyConflicts` had a special case for each known difference.
It now reads all records of an id that has an alias, and repeats duplicate detection for each value. It searches the preceding 4 minutes of log append time, and 4 minutes of event time in both directions.
`RekeyResends` ignores an alias that repeats another record of the first key.

**Cost.** Two more scans for each page that may have an id with an alias. A partition's new leader scans the aliases that it lacks, also after the history is copied.

**Tests.** `RekeyResendsTest` compares 300 random histories with a stream that always had the key. `RekeyLimitsTest` has the first five rows.

## The needed fact was never stored

- **A resend that changed the value, and has the exact time of a live copy or is a backfill row.** The first key's leader answers `DUPLICATE` and appends nothing. The logs are equal with and without the resend, and the right answers differ.
  **Attempt,** for later resends: the leader stored an alias of every live conflict. The expected failure then passed, but 1,000 repetitions of one resend appended 1,000 records with one event time, since a conflict's alias matches no resend's fields.
  Those share one probe sequence of `RecentIds`, which is how [a repeated id stalled the nodes](../memory-and-overload/repeated-live-id-stalls-nodes.md). Storing only the first such conflict would fix one changed resend and not two, and was not built.
- **Equal order times under two first keys.** Ties follow the order in which the added key's partition would have accepted the events, and two partitions' logs share only log append times.
  Those have milliseconds, and leaders' clocks differ by more than a write takes. So both orders of two sequential writes can leave the same logs.
  For writes that are further apart the order is stored, but using it needs one merge of all partitions' copies, instead of independent ranges.
  **Attempt:** a range wrote the copies of all its first keys in the order of their offsets. The expected failure, which has one partition, then passed. With six partitions, 12 cards that were written a second apart still had the order of the partitions' copies.
  It also held a whole range in memory.
- **An erasure has removed the event under all earlier keys.** The batch deletes it.

## Open

A retry with a new time and another first key counts twice. Only the added key's leader sees both attempts, and in either order.

**Attempt.** That leader applied the resend window to copies. The two attempts then counted once if the rekey began at once, but as the retry's values if its key was scanned first. 200 s later both still counted.
An old copy's log append time is rounded up to the end of the last window, so the leader cannot tell an old retry from a reused id. A fix needs exact times in copies, a history lookup by id alone for each of them, and the merge above.

`RekeyLimitsTest` has expected failures for this, the changed value and the ties.

A review (a model) found that the erased event is unavoidable. The changed resend holds only for resends that have already been answered, and the ties only within the leaders' clock difference; the attempts above cover the rest.
