# Adding a key turned its field's empty strings into null

**Found by** an independent tester (a model). **Fixed.**

Later events stored null where earlier ones had `""`. An unchanged view of another entity changed, and an equal resend was a conflict.

**Cause.** `EventBuilder` cleared the empty value of every key.

**Fix.** It does so only for a stream's original keys. An empty added key gets no record, and the field keeps its value.

**Cost.** No format changes. A Java client of release 0.3.0 still stores null, and before feature level 4 so does an event with [no earlier key](empty-first-key-omits-events.md).

**Test.** `RekeyTest.emptyValueOfAnAddedKeyStaysEmpty`.
