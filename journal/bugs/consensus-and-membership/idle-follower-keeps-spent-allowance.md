# An idle follower did not renew its allowance above the memory limit

**Found by** a review, from reading. A unit test reproduces it.

**Symptom.** A follower may store one resend above its memory limit, if the quorum needs it. If its partition then got no entry until the memory was full again,
it refused the next needed entry for the rest of the term.

**Cause.** Only the arrival of an entry noticed that memory was free.

**Fix.** Each tick notices it too. **Cost.** None.

**Test.** `FollowerStateTest#idleFollowerMayExceedTheMemoryLimitAgainAfterMemoryWasFree`.
