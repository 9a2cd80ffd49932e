# Late events stalled a source with a fast clock

**Found by** an independent tester (a model), as a regression of [the filter for future times](source-watermark-too-high.md). With event times 300 ms fast,
and 1 event in 50 late by 10 s, 273 of 276 reads were refused, and no late Java event was marked.

**Cause.** Any one event that was not in the future counted as a corrected clock. It restarted the filter's second, and cleared the watermark.

**Fix.** `MajorityRun` takes a clock to have changed once most events of a second say so, in either direction. Single events cannot tell a fast source with late events from a
lagging one with wrongly dated events.

**Cost.** After a Java source's clock is set back by over 1 s, its events are late for one second, unless it calls `advanceTo`.

**Test.** `SourceTrackerTest.lateEventsOfAFastClockAreMarkedAndStallNothing`.
