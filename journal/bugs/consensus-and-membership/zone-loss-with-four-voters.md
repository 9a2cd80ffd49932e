# A zone's loss stops a group that has four voters

**Found by** an independent tester (a model), who drained a node and killed its zone as a group logged four voters.

**Symptom.** The partition, or the metadata group, had no quorum until the zone returned. No write was lost.

**Cause.** A move promotes the new replica, and then removes the old one. That takes 0.1 to 0.7 s on loopback. If both are in one zone, the other two are only half of the voters.

**Open.** Removing the old voter first would leave a pair, which the loss of either other zone stops. A joint quorum would fix it: a majority of the old voters and one of the new, which the two kept voters are.
That needs a membership that names both ends of the move, and changes to commits, elections, proofs, polls and the restart rule.

**Test.** `ZoneLossDuringMoveTest`, whose `partitionCommitsWithoutTheZone` is expected to fail.
