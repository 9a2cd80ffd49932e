# A drain waited while the node could not reach its replacement

**Found by** an independent tester (a model), on separate processes.

**Symptom.** With only the link between a draining node and a new node cut, no replica moved in 40 s, and the status had no problem. The previous release moved five of six replicas.

**Cause.** A move first promotes the learner to a fourth voter. [`IncarnationCheck`](replaced-process-during-move.md) allows that only
once all four have adopted the same process of each other, and these two have never been in contact.

**Fix.** If the check has failed for 10 s, and would pass without the leaving voter, the leader removes that voter first. It then promotes the learner from the pair, with the check.
A group takes the same two steps when a voter is down, so no safety rule changes. The learner holds all data before the removal.

If the link is cut between the learner and a voter that stays, the move must wait. The leader now reports the nodes in `problems`.

**Rejected.** Exempting the leaving voter from the check would need a new proof for four voters.

**Cost.** Each such move takes 10 s longer, and has two voters for a few steps of 50 ms. The tester's drain ended in 15 s.

**Tests.** `DrainWithCutLinkTest` and `BlockedMoveTest`.
