# No test noticed an incompatible peer message

**Found by** an independent tester (a model): a node-by-node upgrade from f04337c stopped at its first node.

**Cause.** The heartbeat, the list of channels and the feed's batch had each changed at feature level 1. The upgrade drill and the
simulator's `ROLLING_UPGRADE` build both releases from one tree, so neither could see it. f04337c is no release, and is not supported.

**Fix.** `core/src/test/resources/peer-protocol/level-1.properties` has a frame header and one message of each type, written by
c74e9a4. They were captured from its simulator's frames, and from `ControlMessageCodecTest`'s messages. Of each type, the sample of at
most 500 bytes with the most distinct byte values was kept, so that few fields are zero. The tests enumerate the sealed types and the
channels, so a new type without a fixture fails. `record-names.txt` also lacked eight names that c74e9a4 writes.

**Tests.** `ReleasedPeerFixturesTest`, `ReleasedFeedFixturesTest`, `ReleasedControlFixturesTest`, `ReleasedFrameFixturesTest` and
`ReleasedHelloFixturesTest`. The frame header and the two poll messages are only decoded; their encoders are held to the decoders by
the simulator.
