# A later event did not count if it reused the id of an erased event

**Found by** the simulator, as 74 answers of 6,000 random histories that differed between an added key and an original one. Neither was right in all of them.
Both were therefore compared with a model: duplicate detection without the erasure, and then only the later events. Every wrong answer lacked a later event, or counted a retry in its place.

| history | key | cause | state |
| --- | --- | --- | --- |
| A backfill row, its erasure within 130 s, and a later event with its id and a retry. | added | The rekey stored the erased row as a live record. The batch took the retry for one in that record's window, and collected the id. | Fixed: a row has no window, so it is stored only if a copy of it can follow the erasure. |
| A row, its live copy, an erasure and a rekey. | added | The masked alias had the log append time of the rekey, so its window started again. | Fixed from feature level 4: it has a lag. |
| An attempt from before the erasure arrives in the window of a later event with its id. | both | The leader looked for an open window only among masked aliases, so this one started its own. | Fixed: it looks among the key's records too. |
| Before the batch, an old erased event is resent unchanged, and its id is then reused. | both | The leader ignored the erased event in history, so the resend started a window. | Fixed. |
| The id is reused after its window, and up to 7 minutes after the batch. | both | The resend filter had one end time for all ids of an erasure. | [Fixed](../duplicates-and-order/resend-filter-drops-reused-id.md), except for a future-dated event. |
| After the batch, the erased event is resent unchanged, and its id is reused within 2 minutes of that. | both | The resend counts as a late event's first arrival, which starts a window. | Open. |

An added key has a batch right after its rekey, and an original one at another time. The last row thus differs between them in both directions.

## Why the last row stays

After the batch, a leader cannot tell these histories apart, since it keeps nothing of an event whose window had ended:

- The event arrived long ago, was erased, and is resent. An attempt with its id and a new time is a later event, and must count.
- The event arrives for the first time, with a time before the erasure. The same attempt is its retry, and must stay erased.

Keeping a hash of every erased event would tell them apart, but would retain the times of the erased key's events. The leader chooses to erase.

**Found on the way.** A rekey stored a future-dated erased row as a live record, to keep the log append time by which its erasure covers it. Its first live copy then started no window, so its retry counted.
From feature level 4, such a row stays a row, in an entry with a lag (`RekeyLimitsTest#retryOfTheLiveCopyOfAnErasedRowDoesNotCount`).

**Tests.** `ErasedIdReuseTest`, with an expected failure for the last row. After the fixes, the last row explained all 96 of 4,500 histories in which either key was wrong.

Checked by a review (a model): the argument holds only if the batch keeps nothing of such an event. A masked alias for each erased event would tell the histories apart, so the bug is open by choice, not unavoidable.
