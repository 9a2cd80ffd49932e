# A large answer exhausted the heap, or closed connections

**Found by** an independent tester (a model).

**How it showed.** One read of a 250,000-byte value, which 1,000 derived features named, ended two nodes. An answer of 18 MB was sent
as an illegal frame, which closed the reader's connection to every replica.

**Cause.** Only the client checked the 16 MiB limit, after the node had built and sent the whole answer.

**Fix.** `AnswerWriter` and `AnswerComposer` stop once their output no longer fits in a frame. The read fails with `INVALID_REQUEST`,
which clients do not retry and HTTP reports as 400. Features of a reused group that the version lacks are no longer evaluated, so
they do not count. A large answer has a frame of its own, and all connections share one limit on unsent large frames.
An HTTP answer's JSON, which escapes can make six times as large, [reserves its heap](decoded-requests-exhaust-heap.md).

**Cost.** One key's limit is 512 bytes below 16 MiB, for the frame's other fields. Answers of 256 KiB or more are `OVERLOADED` while
clients that do not read hold the node's limit.

**Tests.** `LargeAnswerTest` and `LargeFrameTest`.
