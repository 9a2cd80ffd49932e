# A recreated stream's source inherited the dropped stream's holds

**Found by** an independent tester (a model), in the fix of [a reopened source](bug-reopened-source-lost-holds.md). No release had it.

**Symptom.** A Java source had an `UNKNOWN` event when its stream was dropped and created again. After `openSource`, that event's partition stayed stale.

**Cause.** The client kept a source's holds by the stream's name.

**Fix.** It keeps them only while the stream has the id for which the source last reported.
The first fix used the id at the time of opening. Another tester then showed that a source which stayed open across the recreation lost its later holds at the next `openSource`.

**Open.** A third tester showed the other side: such a source also keeps its earlier holds, so those partitions' reads are refused. No fix was built.
Dropping them at the change of id is unsafe by itself, since `replaceEvent` takes a pending record without a hold for acknowledged. `sourceThatOutlivedItsStreamHasNoEarlierHold` is expected to fail.

**Test.** `DeclaredSourceTest.sourceOfARecreatedStreamHasNoEarlierHold` and `sourceThatOutlivedItsStreamKeepsItsLaterHolds`.
