# A decision stored its event although its view had been removed

**Found by** a review. For up to 5 s after a drop or a promotion, a decision that named the removed view or feature was refused, and its event was stored.

**Cause.** Only the client checked the names, against its cached catalog.

**Fix.** A leader refuses a decision's write from before the last removal that it has seen. The client refreshes its catalog, and rejects the event if a name is gone and no key can have it.
If one key may have it, the write is completed.

**Limit.** A leader that has yet to learn of the removal stores the event. Waiting for a proof of its catalog would add a round trip to every decision. The event is also stored if the client first tries a former leader, whose redirect counts as a possible append.

**Cost.** One more round trip and 10 ms for a client's first decision after a removal, or after a leader's start.

**Test.** `DecisionPositionTest.decisionOnANameThatWasJustRemovedStoresNothing`. `OutdatedCatalogTest.leaderThatLacksTheRemovalOfAViewStoresNoEventOfItsDecision` is expected to fail.
