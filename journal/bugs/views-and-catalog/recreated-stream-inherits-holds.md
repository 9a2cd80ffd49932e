# A recreated stream's source inherited the dropped stream's holds

**Found by** an independent tester (a model), in the fix of [a reopened source](../clocks-and-sources/reopened-source-lost-holds.md). No release had it.

**Symptom.** A Java source had an `UNKNOWN` event when its stream was dropped and created again. After `openSource`, that event's partition stayed stale.

**Cause.** The client kept a source's holds by the stream's name.

**Fix.** It keeps them only while the stream has the id for which the source last reported.
The first fix used the id at the time of opening. Another tester then showed that a source which stayed open across the recreation lost its later holds at the next `openSource`.

A third tester showed the other side: such a source also kept its earlier holds, so those partitions' reads were refused.
A change of the id now ends the hold of each `UNKNOWN` event that was written before the former stream accepted its last report.

**Rejected.** Ending all holds at that change. A pending write may be encoded for the new stream. And an event that a client with an outdated catalog wrote after the recreation
is input of the new stream, which its watermark must not pass. Those hold until their resend or `abandonEvent`. The expected failure recreated the stream
with no report in between, so it now waits for one, and also asserts the hold.

`openSource` still ended all holds if the id had changed since the last report, which a review noted and a test confirmed. It now follows the same rule, and discards only the former stream's progress.
A closed source sends no last report to the new stream.

**Test.** `DeclaredSourceTest.sourceOfARecreatedStreamKeepsTheHoldOfAnEventAfterTheRecreation`, `sourceOfARecreatedStreamStartsWithoutProgress`,
`sourceOfARecreatedStreamHasNoEarlierHold`, `sourceThatOutlivedItsStreamHasNoEarlierHold`, `SourceTrackerTest` and `sourceThatOutlivedItsStreamKeepsItsLaterHolds`.
