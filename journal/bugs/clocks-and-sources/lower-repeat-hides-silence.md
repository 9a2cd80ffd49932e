# A repeated lower report hid a fast source's silence

**Found by** an independent tester (a model), by reading. The simulator confirmed it: a source that was 3 s fast went silent, repeated a watermark
200 ms below its highest, and was `FRESH` once that time had come.

**Cause.** [A repeat kept its age](silent-source-becomes-fresh.md) only if it equaled a series' highest claim. A claim up to 1 s lower left no trace while it
was in the future, and later looked like a correct one.

**Fix.** Such a claim joins that series also after its time has come, unless the source has since made a correct claim. That only raises ages. Without the
exception, a healthy source would stall for a second as it passes an earlier wrong report.

**Tests.** `SourceReportsTest.repeatedLowerReportOfAFastClockHidesNoSilence` and `correctSourceDoesNotStallJustBelowAReportFromTheFuture`.
