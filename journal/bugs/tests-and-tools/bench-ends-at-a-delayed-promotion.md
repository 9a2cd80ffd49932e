# `bench` ended at a delayed promotion

**Found by** the `metadata-outage` drill, in one run.

**Symptom.** After three nodes had restarted, `bench` exited with no result, so its checks did not run.

**Cause.** `promote` answers 409 and "try again later" while a replica is behind with the version, as documented. `bench` treated every 409 as final.

**Fix.** It repeats that request like one that got a 503, for up to 60 s. No check of the drill changed.

**Test.** `AdminClientOfCopyTest.repeatsOnlyAPromotionThatWaitsForALaggingVersion`.
