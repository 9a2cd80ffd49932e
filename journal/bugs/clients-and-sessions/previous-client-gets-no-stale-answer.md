# A client of the previous release got no stale answer (partly open)

**Found by** an independent tester (a model), as a regression of [the clock check](../clocks-and-sources/client-suspended-with-its-node.md). For 2 s after a node lost
its peers, reads with `on_stale=mark` and a timeout of 50 or 200 ms were `REFUSED` instead of `STALE`.

**Cause.** The node waited 750 ms for its peers whenever the request had no `clockCheckMillis`.

**Fix.** That client's `waitMillis` is its remaining time, capped at 50 ms. Below the cap, the node waits for three quarters of it. A shorter wait can only raise a bound.

**Longer timeouts** all give the same request. An early unproven answer would make default reads stale whenever the links between nodes stall. But that client retries after `BEHIND`,
every 50 ms at most, and a retry in its last 50 ms states the remaining time. So once all peers' echoes are 25 ms later than twice their last delay, the node
fails such a read with `BEHIND`. After 750 ms of silence it answers at once.

With two of three nodes paused, the client of c74e9a4 had 4 of 8 reads refused at a timeout of 200 ms. It now had 1 of 9, and 0 of 20 at 100 and 500 ms.

**Cost.** After a sudden rise in the delay between nodes, such a read takes a second round trip. One that starts 750 ms into a silence no longer waits for its end.

**Open.** The retries are a round trip more than 50 ms apart, so they can skip the last 50 ms. No node can prevent that: a request with 51 ms left equals one with 1 s left, for which a stale
answer would be premature.

**Tests.** `SuspendedNodeTest.readOfThePreviousRelease*`, of which `...IsAnsweredWithNoTimeForARetry` is the expected failure. The former expected failure required an answer to
the first request. It now retries as that client does, within the same timeout.
