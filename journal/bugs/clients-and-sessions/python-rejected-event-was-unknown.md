# Python reported a rejected event as unknown

**Found by** an independent tester (a model). Stale answers made the client ask several nodes, and all rejected the event.

**Cause.** Any second attempt counted as one that may have stored it.

**Fix.** A `REJECTED` attempt does not count.

**Cost.** None.

**Test.** `test_sessions.py`: `test_event_is_rejected_only_if_every_attempt_was`.
