# A Java source stalled after its clock stepped back

**Found by** a review. The source made no progress until its clock had caught up.

**Cause.** `advanceTo` may state a time that was read before the step, so `BarrierQueue` dated each barrier after every time that the clock had shown.

**Fix.** A stated time below an earlier one that now lies in the future shows that the producer reads the new clock. The queue then drops its unfinished barriers, and dates later ones by that clock.

**Cost.** None.

**Test.** `SourceTrackerTest.progressResumesOnceTheProducerFollowsAStepBackOfTheClock`.
