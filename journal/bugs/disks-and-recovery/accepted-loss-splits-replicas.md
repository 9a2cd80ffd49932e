# A follower kept the events of an accepted loss

**Found by** a review, and reproduced in the simulator. An object was lost after the leader had evicted it, and before a follower had. After `accept-loss --object`, the leader's history had none of its 200 records, while the follower could keep them.

**Cause.** The leader searched only its own files and related histories. A replica replaces only stubs by the manifest's objects, and the batch rebuilds each replica's rows from its own files.

**Fix.** `LostObjectReplacer` first copies any of those records that a peer has in a local segment. The leader then repairs the object, and nothing is lost. It writes the empty segment only when every peer has answered that it has no more. A peer that had only a part also has an outdated stub, so it downloads the empty segment.

Making the follower delete its records was rejected, since they are the only copy.

**Cost.** The replacement waits for a peer that is down, as the batch already does.

**Test.** `ObjectStoreTest#acceptedLossKeepsTheEventsThatAFollowerStillHas`.
