# A resent row that was already present counts as added (open)

**Found by** a review of [the design](input-rules.md), and reproduced in the simulator. A row is imported, and again 300 ms later while
its leader is cut off. The resend is a `DUPLICATE`, but has an `addedKeyCount` of 1. After 1 s, it has 0. Only that count and the
import's summary are wrong; the row is stored once.

**Cause.** The client recognizes its own earlier attempt by the copy's age, and `RecentIds` keeps whole seconds.

**No fix was built.** Milliseconds need 10 more bits in a full slot, and would only narrow the window: a concurrent import's copy
has the same age as the client's own. An exact count needs a batch id in the log and in the id table.

**Test.** `ResentBackfillTest.copyFromTheSameSecondIsAlreadyPresent`, which is expected to fail.
