# One decision stalled every key for seconds

**Found by** an independent tester (a model). **Fixed.**

A decision with 1,000 reads of a busy key's `top_k` stopped the event loops of all replicas for 2 to 8 s.

**Cause.** The limit on the loop's share for costly reads counted only an answer's bytes. This answer is small, but reads every distinct value of the window.

**Fix.** `LargeAnswerBudget` also covers rows whose evaluation takes over 0.25 ms of CPU time, whatever the feature. Elapsed time only selects the rows to measure, so a descheduled thread delays no cheap row.

**Failed attempt.** With only a quarter of the loop, 150 decisions a second on one such key were refused on an idle cluster, as the same tester found. These rows now also get the loop's idle time, in slices of 2 ms or one evaluation.

**Cost.** While the loop has other work due, such rows share a quarter of it, and reads beyond that wait or are refused. A row's first two evaluations do not wait.

**Test.** `LargeAnswerTest.costlyReadsWithSmallAnswersDoNotStallTheEventLoop` and `costlyReadsUseTheIdleTimeOfTheEventLoop`.
