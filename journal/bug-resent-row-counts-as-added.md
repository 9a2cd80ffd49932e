# A resent row that was already present counted as added (open for live writes)

**Found by** a review of [the design](input-rules.md), and reproduced in the simulator. A row is imported, and again 300 ms later while
its leader is cut off. The resend was a `DUPLICATE`, but had an `addedKeyCount` of 1. Only that count and the import's summary were wrong.

**Cause.** The client recognizes its own earlier attempt by the copy's age, and `RecentIds` keeps whole seconds.

**Fix.** All attempts of a backfill batch carry one id, as an optional field. From feature level 2, the log entry stores it, and so does each replica's id table. A
backfill slot has it in place of the event time, which the slot's hash already covers, so the table does not grow. If both ids are known, the leader reports an age
of 0 for the batch's own copy, and an unknown age for another's.

Milliseconds in the slot were rejected: the ages come from two leaders' clocks, so a few milliseconds of error would count a batch's own rows as already present.

**Cost.** Up to 5 bytes in a backfill's log entry. Two rows with one id and different times are now told apart by 75 hash bits, as two ids are.

**Not fixed.** The age still decides for a live write, at feature level 1, and for a sealed copy. That last age has milliseconds, so it errs only if a concurrent
import stored the row between two attempts. Live writes share entries, and their slots have no spare bits, so an id for each would cost a fifth more id memory.

**Tests.** `ResentBackfillTest`; its `liveCopyFromTheSameSecondIsAlreadyPresent` is an expected failure.
