# Many reads of a huge answer stall the nodes (open)

**Found by** an independent tester (a model). One request named a key with an answer over 16 MiB 1,000 times. All three event loops stalled
for about 3 s, since the node's client hedges the reads.

**Cause.** `ReadQueue` writes each answer up to the limit before it fails, and a frame's reads run without yielding.

**No fix is built.** An answer's size is unknown until it is written. The next step is a byte rate for large answers: once that is used up,
`AnswerComposer` and `AnswerWriter` would stop at a much lower limit, and the read would wait.

**Expected failure.** `LargeAnswerTest.oversizedReadsOfOneFrameDoNotStallTheEventLoop`.
