# A session adopted another session's answer, and missed an unmarked restore

[One history id](../../history-id.md) has since replaced the mechanism described here.

**Found by** an independent tester (a model).

**How it showed.** A session had read a total of 1001. After an unmarked restore, its read was pending while another session of
the same client read the same key. It got `FRESH` with 11, and never `CLUSTER_RESTORED`: 16 of 240 sessions over HTTP, 11 of 240 in Java.

**Cause.** `PendingRead.adoptOvertakingAnswer` took any session's answer. No replica had checked this session's source time
against the gaps, and the delivery raised that time past the gap.

**Fix.** A read without its own answer adopts only an answer of its `Session`. Otherwise it waits for its own.

**Test.** `DiscardedHistoryTest.unansweredReadAdoptsNoAnswerOfAnotherSession`.
