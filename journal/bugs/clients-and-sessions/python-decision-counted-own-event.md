# A Python decision counted its own event for one key

**Found by** an independent tester (a model), after a pause of 200 ms.

**Cause.** The hedge stored one key first. The first attempt, which is no retry, got a `latest` read for that key, and its other key's position made the answer final.

**Fix.** A first attempt's `DUPLICATE` is never final once another attempt has been sent. The same node is asked again with `retry`. A retry's answer is final, so it no longer waits for a paused first attempt.

**Cost.** One more request in that case.

**Test.** `test_sessions.py`: `test_first_attempt_that_its_hedge_overtook_for_one_key_is_retried`.
