# An idle node timed out a large batch on every resend

Found by an independent tester (a model). A request above its share's maximum was refused for good, and one above what resident data leaves timed out.
But a request's size is known only as it is decoded. One recent id put the second limit below the first, so no request reached the refusal.

Refusing always at the lower limit would discard ordinary batches during a burst, when ids leave 3% of a small heap. So the lower limit refuses
only while it is at least half of the maximum. Below that, a request still times out until resident data shrinks, and status names the cause.

That case is open. The node cannot tell a request that never fits from one that fits later, unless it decodes it with memory that it lacks. A decoder that only counts would, and was not built.

Test: `ProduceHeapTest`, whose `batchThatCanNeverFitAlsoFailsBesideManyRecentIds` is expected to fail.
