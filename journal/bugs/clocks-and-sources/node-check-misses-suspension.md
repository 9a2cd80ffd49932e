# A node's own clock check missed a suspension

**Found by** an independent tester (a model). One follower was paused for 3 s. The other was then suspended for 0.7 s, and answered `FRESH` with a bound
of 129 ms, without a write that was 701 ms old.

**Cause.** `SuspensionDetector` reports a loss only if it is certain, so it compares with an upper limit on the peer's offset. That limit is too high by the age
of the echo that set it. `ClockCheck` treated "no certain loss" as "no loss". The [earlier fix](slow-link-hides-suspension.md) assumed that the next round trip would be as slow.

**Fix.** The check adds the greatest possible loss to the bound: the peer's clock at the echo, minus a *lower* limit on that clock at the proof instant, minus the local
time since. The bound is thus at least the time that the peer counted from the proof to the echo. A delay can only raise it. The client's check uses the same limit.

`MinOffsetHistory` holds the lower limits. It thins those older than 4 s instead of deleting them, so that a lagging index still has a finite bound.

**Cost.** With no suspension, a bound can rise by the transit time of the frames before the proof, plus the drift allowance. This was not measured.

**Tests.** `ClientClockCheckTest.impreciseBaselineHidesNoSuspensionFromTheNodesCheck` and `SuspensionDetectorTest`. The mutation is `node-check-adds-undetected-loss`.
