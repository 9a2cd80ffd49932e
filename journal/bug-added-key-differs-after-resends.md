# An added key differs from one that the stream always had

**Found by** a review, and reproduced in the simulator. **Partly fixed.**

A rekey sees only what the earlier keys stored, and copies each first key apart.

| events from before the rekey's end | state |
| --- | --- |
| A live resend has another value for the new key, and its event is a backfill row or has its time in another precision. | Fixed. The first key has an alias. `RekeyConflicts` looks up its event, and copies the alias as an event if their values differ. |
| Such a resend has its live event's exact time, or is a backfill row. | No rekey can fix it, since no key has stored the resend. An alias for every conflict would record the live ones, but each repetition would lengthen one probe sequence of `RecentIds`. |
| Such a resend has a new time. | Open. History is indexed by event time, so finding its event needs a scan of the key, also while writes are held. |
| A retry has a new time and another first key. | Open, for the same reason. Both count. |
| Two first keys have events with equal order times. | Open. Ties follow offsets, so the copies of all partitions would have to be merged by log append time. |
| An erasure has removed the event under all earlier keys. | No rekey can fix it, since the batch deletes the event. |

**Cost.** One more scan for each page that has the alias of a conflict.

**Tests.** `RekeyLimitsTest.aliasWithAnotherValueCountsForThatValue`, and three expected failures beside it.

Checked by a review (a model): both "no rekey can fix it" hold for what is stored today. Storing every conflicting resend would fix the first for later writes, so it is open; only the erased event is unavoidable.
