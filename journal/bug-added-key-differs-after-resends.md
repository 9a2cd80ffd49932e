# An added key differs from one that the stream always had

**Found by** a review, and reproduced in the simulator. **Partly fixed.**

A rekey sees only what the earlier keys stored, and copies each first key apart.

| events from before the rekey's end | state |
| --- | --- |
| A live resend has another value for the new key, and its event is a backfill row or has its time in another precision. | Fixed. The first key has an alias. `RekeyConflicts` looks up its event, and copies the alias as an event if their values differ. |
| Such a resend has its live event's exact time, or is a backfill row. | No rekey can fix it, since no key has stored the resend. An alias for every conflict would record the live ones, but each repetition would lengthen one probe sequence of `RecentIds`. |
| Such a resend has a new time. | Fixed if the two times are within 2 minutes. `RekeyConflicts` scans the key over that range, and copies the first resend with each new value as an event. A wider search would read the key's whole history, also while writes are held. |
| A retry has a new time and another first key. | Open. Both count. Only the new key's leader sees both, and in either order, so a search by id there could keep the retry instead of the event. It needs the merge of the next row. |
| Two first keys have events with equal order times. | Open. Ties follow offsets, so the copies of all partitions would have to be merged by log append time. |
| An erasure has removed the event under all earlier keys. | No rekey can fix it, since the batch deletes the event. |

**Cost.** Up to two more scans for each page that has the alias of a conflict.

**Tests.** `RekeyLimitsTest.aliasWithAnotherValueCountsForThatValue`, `retryWithANewTimeAndAnotherValueCountsOnceForThatValue`, and three expected failures beside them.

Checked by a review (a model): both "no rekey can fix it" hold for what is stored today. Storing every conflicting resend would fix the first for later writes, so it is open; only the erased event is unavoidable.
