# A decision stored its event although its view had been removed

**Found by** a review. For up to 5 s after a drop or a promotion, a decision that named the removed view or feature was refused, and its event was stored.

**Cause.** Only the client checked the names, against its cached catalog.

**Fix.** A leader refuses a decision's write from before the last removal that it has seen. A command that removes a name succeeds only once each partition's leader has it, so no later write passes.
The client refreshes its catalog, and holds the refused record if a name is gone. If another key acknowledges the event, which takes a removal that is still running, the write is completed. Otherwise it is `REJECTED`, or `UNKNOWN` after an attempt with no answer.

**First attempt.** The command did not wait for leaders, and the client completed the write after any attempt that it could not rule out, even a follower's redirect.

**Rejected.** A proof of the leader's catalog before each append would add a round trip to every decision.

**Cost.** One more round trip and 10 ms for a client's first decision after a removal, or after a leader's start. While a working leader is cut off from the metadata, such a command answers 503, although it is committed.

**Tests.** `DecisionPositionTest.decisionOnANameThatWasJustRemovedStoresNothing`, `RemovedViewWriteTest`, and `OutdatedCatalogTest`'s two tests of a removal.
