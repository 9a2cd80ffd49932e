# An emptied node could not rejoin once its seeds were removed

**Found by** an independent tester (a model), on separate processes.

**Symptom.** All founding nodes had been drained. An index node that returned with an empty disk after 15 s never heard from the cluster.

**Cause.** An empty node contacts only its seeds, and no peer contacted an index node that was `DOWN`.

**Fix.** The metadata leader sends a `LeaderHint` to each `DOWN` node, once in each silence timeout. A heartbeat would be wrong: across a
one-way cut, the node would count it as contact with the leader.

**Cost.** Connection attempts to each such node every 3 s.

**Test.** `UnreachableSeedsTest`.
