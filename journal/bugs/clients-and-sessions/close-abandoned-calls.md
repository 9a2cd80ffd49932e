# The Java client's close abandoned calls

**Found by** an independent tester (a model). `close()` ended pending decisions whose events were then stored, and left `explain` blocked forever.

**Cause.** It waited only for the write buffer, which decisions bypass, and a scan had no timer that runs on close. A review found the same in `openSource`, and that `explain` in a callback deadlocked.

**Fix.** `close()` waits for decisions within the same 5 s, and fails scans. A blocking scan on the event loop throws.

**Cost.** None.

**Test.** `FreshpipeClientTest`: `closeWaitsForPendingDecisions`, `closeEndsABlockedExplanation` and `explainRefusesToBlockTheEventLoop`.
