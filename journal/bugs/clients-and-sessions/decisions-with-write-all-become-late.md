# Past capacity, all decisions with `write` become late

**Found by** a review. A test of the event loop on a manual clock reproduces it; it was not measured on a cluster.

**Symptom.** At twice the capacity, plain reads of low ranks stay in time, but reads at a position do not.

**Cause.** Such a read must reach its shard before its write, so it waits with the writes, in the order of arrival. It bypasses [`ReadBacklog`](../../read-overload.md).

**Failed attempt.** Passing those reads through the backlog keeps some in time in the test, but writes then overtake their reads: 1,005 times in that run. Such a read has no position until
a second, costlier attempt. It would also move little work on a real node, where the row is evaluated only after the commit.

**Not built.**

| design | why not |
| --- | --- |
| Defer the evaluation, by rank. | A waiting read keeps its partition's cached rows from advancing, and holds back the later reads of its key. |
| Refuse the reads of high ranks on a late loop. | They were [29% of a shard's time](../../urgent-flushes.md), so their writes would still make it late. A short stall would refuse decisions at any load. |
| Admit whole decisions by rank. | It removes the cause. But a write batches decisions of all ranks, so it needs another protocol, and measurements on idle machines. |

**Fix.** The last two designs together: see [decisions past capacity](../../decision-overload.md).

**Test.** `ReadAdmissionTest`. The attempt failed `DecisionOverloadTest#noWriteOvertakesTheReadOfItsPosition`.
