# A duplicate reported its resend's time

**Found by** an independent tester (a model). A `DUPLICATE` had the resend's `source_time`, and another event's offset.

**Cause.** The client gave every record its batch's time, and a duplicate the log's end. A leader kept only the second of a recent id, and no offset.

**Fix.** A recent id has its offset's low 28 bits and its millisecond, and a history lookup reads both. An optional field of the acknowledgment carries them. The session still takes the log's end.

**Failed attempt.** Omitting the time broke programs that read it. The Python client was one: its duplicate then left no trace, and a later position could omit that write, as another independent tester (a model) showed.

**Limit.** If only an alias or an erasure matches, or the node runs 0.3.0, the result has the log's end and no time. A rekey's copy has no time until it has left the recent ids.

**Cost.** A recent id takes 48 bytes instead of 40, so a heap sustains a sixth fewer events a second. Its hash of the fields has 25 bits instead of 31, so one conflict in 33 million is not reported.

**Tests.** `DecisionPositionTest`: `duplicateReportsTheOffsetOfItsStoredCopy` and `resendsWithANewTimeReportTheFirstCopyAndNotItsAlias`.
