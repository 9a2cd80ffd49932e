# Long loans could exceed a full heap

**Found by** a review, from reading. No process has been seen to fail this way.

With every other share full at once, folds of maximal rows did not fit beside a throttled replay's loan, or beside a scan of a large key. A node also started with any heap, however small.

**Cause.** Ids borrow without regard to the loans of work, so that no replay or scan can refuse a live write. Only the last 10% of the heap covered those loans, and a recovery's maximal row takes half of that.

**Fix.** The heap is *overcommitted* while the actual usage of all shares exceeds 90%. A share that reports no usage counts as full. Only then are loans recalled:

- A replay's newest tasks fail, until the share is within its limit or one task is left. They start again from their newest base, as after a disk error.
- A scan with a large key is closed, and its client continues from its position. A scan takes that share only if so much heap is unused.

A node refuses a heap under 192 MiB, of which the minimums take 92%.

| option | why not |
| --- | --- |
| Limit replays to 10% instead of 12.5% | Built. The sum still exceeded the heap. It needs 8%, which shrinks every fold by a third, and does not cover scans. |
| Let a task exceed its share only while the sum fits | A recovery would wait for a throttled replay, which waits for the slack that the recovery restores. |
| Count the loans against ids | A replay would slow live writes. |
| Recall whenever a share's limit falls | Full caches would restart replays, and block every large key, on a heap that is half empty. |

**Cost.** On an overcommitted heap, a replay repeats the work since its last base, and a scan its page.

**Limit.** A recall takes up to 100 ms for a replay, and until the shard's next housekeeping for a scan.

**Open.** From 192 to 270 MiB, the shares add up to between 102% and 90%. Refusing those heaps would stop small trials and the drills that run on them.

**Tests.** `HeapShareSumTest`, `HeapReservationsTest`, `PartitionScanTest`; `scripts/mutate heap-loans`.
