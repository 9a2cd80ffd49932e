# The Python client added to an overload, and stayed in it

**Found by** an independent tester (a model). Stale answers tripled its requests. At 500 decisions a second, it never recovered from an outage of 8 s.

**Cause.** An attempt after an answer bypassed the hedge budget. Nothing limited the calls in progress, so a backlog used the CPU on connections and on calls that then timed out.

**Fix.** Only an attempt after failures, or beside silent nodes, is outside the budget. `admission.py` starts 128 reads at a time, the newest first. A read that has run for 250 ms returns its permit, so a stalled partition keeps out no other.

**Cost.** A burst of more reads waits in the client, within its `timeout_ms`.

**Test.** `test_sessions.py`: `test_stale_answers_use_the_hedge_budget` and `test_backlog_sends_the_newest_call_first_and_no_expired_one`.
