# Many reads of a huge answer stall the nodes

**Found by** an independent tester (a model). One request named a key with an answer over 16 MiB 1,000 times. All three event loops stalled
for about 3 s, since the node's client hedges the reads.

**Cause.** `ReadQueue` writes each answer up to the limit before it fails, and a frame's reads run without yielding.

**Fix.** Answers over 64 KiB together get a quarter of the event loop (`LargeAnswerBudget`). An answer's size is unknown until it is written.
So without a permit, writing stops at 64 KiB, and the read waits until its deadline. Small answers never wait.

| attempt | slowest write of another key | runs with a refused read |
| --- | --- | --- |
| 128 MiB/s for answers over 256 KiB | 1.6 s | 1 of 1 |
| 128 MiB/s for answers over 64 KiB | 0.7 to 1.3 s | 1 of 3 |
| the measured time | 0.13 to 0.25 s | 0 of 3 |

**Cost.** A node serves fewer large answers a second than it could.

**Test.** `LargeAnswerTest.oversizedReadsOfOneFrameDoNotStallTheEventLoop`.
