# A client of the previous release got no stale answer (partly open)

**Found by** an independent tester (a model), as a regression of [the clock check](bug-client-suspended-with-its-node.md). For 2 s after a node lost
its peers, reads with `on_stale=mark` and a timeout of 50 or 200 ms were `REFUSED` instead of `STALE`.

**Cause.** The node waited 750 ms for its peers whenever the request had no `clockCheckMillis`.

**Fix.** That client's `waitMillis` is its remaining time, capped at 50 ms. Below the cap, the node waits for three quarters of it. A shorter wait can only raise a bound.

**Open.** All longer timeouts give the same request. A wait of 37 ms for them would make default reads stale on slow links between nodes, and
removing the check would bring back a false `FRESH`.

**Tests.** `SuspendedNodeTest.readOfThePreviousReleaseIsAnsweredWithinAShortTimeout`. `readOfThePreviousReleaseIsAnsweredWithinALongerTimeout` is the expected failure.
