# A resumed Java source looked fast, and was stale

**Found by** an independent tester (a model), by reading. The simulator confirmed it with a suspension of 4 s.

**Cause.** The client's estimate of cluster time runs on the monotonic clock, which had stopped. The corrected wall clock thus seemed to lead, and reports were
lowered by that much for two periodic refreshes, or up to 10 s.

**Fix.** `SourceReporter` requests a refresh when the lead rises by over 1 s. It subtracts the lead meanwhile, so no bound is lower than before.

**Test.** `SourceReportsTest.resumedSourceWithASteppedWallClockIsFresh`.
