# A future-dated event on a whole second counted twice

**Found by** an independent tester (a model). 200 such events were resent with milliseconds after 125 s, and counted as 385.

**Cause.** `FutureEventTimes` tested only the resend's own millisecond, so the leader skipped the history lookup.

**Fix.** It also tests the start of that second.

**Cost.** More lookups in a second that has such an event.

**Test.** `FutureEventTimesTest`.
