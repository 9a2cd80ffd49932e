# A duplicate reported its resend's time

**Found by** an independent tester (a model). A `DUPLICATE` had the resend's `source_time`, and another event's offset.

**Cause.** The client gave every record its batch's time, and a duplicate the log's end.

**Fix.** A duplicate has no `source_time`, unless one of its keys accepted it now. A leader keeps only the second of a recent id, and no offset, so it cannot name the stored copy's. `offsets` remains the log's end, which sessions and callers use to wait for the event, and is documented as that upper limit. `explain` has the stored values.

**Cost.** Programs that read a duplicate's `source_time` find none over HTTP, and 0 in Java.

**Test.** `DuplicateResultTest.duplicateDoesNotReportTheTimeOfItsResend`. `DecisionPositionTest.duplicateReportsTheOffsetOfItsStoredCopy` is expected to fail.
