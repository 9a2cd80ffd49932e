# One decision stalled every key for seconds

**Found by** an independent tester (a model). **Fixed.**

A decision with 1,000 reads of a busy key's `top_k` stopped the event loops of all replicas for 2 to 8 s.

**Cause.** The limit on the loop's share for costly reads counted only an answer's bytes. This answer is small, but reads every distinct value of the window.

**Fix.** `LargeAnswerBudget` also covers rows whose evaluation takes over 0.25 ms of CPU time, whatever the feature. Elapsed time only selects the rows to measure, so a descheduled thread delays no cheap row.

**Cost.** Such rows share a quarter of the loop, and reads beyond that wait or are refused. A row's first two evaluations do not wait.

**Test.** `LargeAnswerTest.costlyReadsWithSmallAnswersDoNotStallTheEventLoop`.
