# A drain waits while the node cannot reach its replacement (open)

**Found by** an independent tester (a model). The simulator reproduces it.

**Symptom.** With only the link between a draining node and a new node cut, no replica moved in 40 s, and the status had no problem. Reads
and writes worked. The previous release moved five of six replicas.

**Cause.** A move first promotes the learner to a fourth voter. [`IncarnationCheck`](bug-replaced-process-during-move.md) allows that only
once all four have adopted the same process of each other, and these two have never been in contact.

**Not fixed.** No fix was attempted. Without the check, a replaced process can form a second quorum and lose acknowledged events, which is
worse. Exempting the leaving voter may be safe, but needs its own proof and simulator runs. The drain ends once the link returns.

**Test.** `DrainWithCutLinkTest#replicaMovesWhileTheLinkIsCut` is expected to fail.
