# A slow link hid a suspension

**Found by** an independent tester (a model), as a regression of [the parallel clock check](clock-check-delays-decisions.md). With 1.2 s of delay to one peer, a node that was
suspended for 1 s answered `FRESH` with a bound of 35 ms, and without the writes of that second.

**Cause.** The limit on a peer's clock came from an *upper* estimate of its offset, which is too high by the link's delay. The node's own check has that slack too, but it
waits for the slow round trip, which the client adds to the bound. The client's reading took a fast link. That argument for the node's check [was wrong](node-check-misses-suspension.md).

**Fix.** The limit now starts from a *lower* estimate, and only from frames that arrived before the proof instant. A delay can then only fail the check, which falls back to the node's.
It needs no recent round trip either, so an idle link gives a limit too.

**Cost.** A node keeps 4 s of offsets for each peer. If the links between nodes are much slower than the client's, each read takes a second request.

**Tests.** `ClientClockCheckTest.slowLinkHidesNoSuspension` and `SuspensionDetectorTest`.
