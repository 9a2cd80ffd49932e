# An idle node timed out a large batch on every resend

Found by an independent tester (a model). A request above its share's maximum was refused for good, and one above what resident data leaves timed out.
But a request's size is known only as it is decoded. One recent id put the second limit below the first, so no request reached the refusal.

Refusing always at the lower limit would discard ordinary batches during a burst, when ids leave 3% of a small heap. So the lower limit refuses
only while it is at least half of the maximum. Below that, a request that could never fit still timed out on every resend.

Such a write is now decoded once more, one event at a time, and only counted. It is refused if the count exceeds the maximum, and otherwise times out at once as before.

**Cost.** That decoding takes CPU time, only for writes that would time out anyway.

**Open.** A single event or Snappy block that exceeds the free heap cannot be counted. It times out, as a valid batch of its size does, and is refused once the ids leave enough heap.
Its declared length is no substitute: refusing by an estimate would discard batches that fit later. `ProduceHeapTest.blockThatCanNeverFitAlsoFailsBesideManyRecentIds` is the expected failure.

Tests: `ProduceHeapTest` and `RequestHeapTest`.
