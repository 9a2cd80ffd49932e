# A silent source became fresh again

**Found by** an independent tester (a model), as a regression of [the separate series](healthy-source-refused.md) for claims from the future. A Java
source with event times 6 s fast lost its input. Answers were `FRESH` from 6.3 s to 7.8 s of silence.

**Cause.** The source repeats its watermark. Once that time had come, the repeat went to the other series, and no longer aged from its first receipt.

**Fix.** A claim with the event time of a series from the future is merged into that series. It has no cost.

**Test.** `SourceReportsTest.repeatedReportOfAFastClockHidesNoSilence`.
