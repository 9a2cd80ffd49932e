# Events from before 1970 were accepted, and then treated as expired

**Found by** an independent tester (a model). With a retention over 57 years, such an event was served, but was in no export or training set, and both commands exited 0.

**Cause.** A stream's retention horizon starts at 0, and scans, replays and the deletion of history all compare event times with it.

**Failed attempt.** The default of `--from` is 0 too. Lowering it changed nothing.

**Fix.** No retention reaches back past 1970, so such an event is rejected with that limit. A negative horizon would change the stored catalog's meaning for a retention that no fraud pipeline has.

**Not covered.** Events that 0.3.0 accepted stay expired, and its Java client still sends them.

**Test.** `FileCommandsIntegrationTest#exportHasEveryAcceptedEventAround1970`.
