# A computed group was refused for a stream that the view does not read

**Found by** an independent tester (a model). **Fixed.**

**Symptom.** With `group_by: ["CAST(code AS BIGINT)"]`, decisions and `training-set` on another stream of the entity failed, although it had `code`.

**Cause.** The parts were compiled only for the view's streams. For any other, the client and the nodes looked for a field with the part's text as its name.

**Fix.** `ExternalGroupParts` compiles the parts for that stream, with the group's time zone rules, and again when the stream gains a field. It replaces the nodes' lookup by name.

**Cost.** The first such read compiles up to 8 expressions on the event loop. The client has no compiler, so it refuses only a missing plain field before the write.
If a computed part is invalid in the stream, the event is now stored and the read is `REFUSED`. A node of 0.3.0 refuses every such read in that way.

**Tests.** `DecisionIntegrationTest.computedGroupComesFromAStreamThatTheViewDoesNotRead`, `DecisionWriteTest.aClientWithAnOutdatedCatalogPassesANewFieldOfAComputedGroup`.
