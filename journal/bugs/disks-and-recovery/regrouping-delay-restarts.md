# Each metadata leader restarted the regrouping delay

**Found by** a review. It was reproduced in the simulator.

**How it showed.** With elections or restarts more often than the delay, which can be days, unused features were never freed.

**Cause.** The start of the delay was only in the leader's memory.

**Fix.** From feature level 2 on, the leader stores it in the catalog as a cluster time, `FeatureGroup.unusedSinceMillis`.

**Cost.** One more metadata version after a `drop` that leaves unused features.

**Test.** `RegroupingTest#restartsDoNotExtendTheDelay`.
