# Long loans can exceed a full heap

**Found by** a review, from reading. **Open.** No process has been seen to fail this way.

With every other share full at once, folds of maximal rows do not fit beside a throttled replay's loan, or beside a scan of a large key. Under 270 MiB of heap, the shares alone exceed 90%.

**Cause.** Ids borrow without regard to the loans of work, so that no replay or scan can refuse a live write. Only the last 10% of the heap covers those loans, and a recovery's maximal row takes half of that.

**Attempts.**

| option | result |
| --- | --- |
| Limit replays to 10% instead of 12.5% | Built. The sum still exceeded the heap. By calculation it needs 8%, which shrinks every fold by a third, leaves the collector nothing, and does not cover scans. |
| Let a task exceed its share only while the sum fits | Not built. A recovery would wait for a throttled replay, which waits for the slack that the recovery restores. |
| Count the loans against ids | Not built. A replay would slow live writes. |
| Refuse to start with a small heap | Not built. Small trials and fault tests run on 192 to 256 MiB. |

A fix needs loans that can be recalled. A scan could be closed and continue from its position, but a fold must then be able to drop its step.

**Test.** Three expected failures in `HeapShareSumTest`.
