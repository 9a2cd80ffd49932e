# A leader's slow links delayed writes by over 1 s

**Found by** an independent tester (a model), on separate processes.

**Symptom.** With 290 ms of delay on a leader's peer links, a commit takes 580 ms, and a write that just missed a batch waits for two.

**Cause.** The leader needed three windows of 250 ms to find its links slow, and its request to campaign then crossed the slow link.

**Fix.** The followers decide. One whose leader echoes its clock over 400 ms late starts a pre-vote, and keeps following. Another grants it only if
it sees the same, and the grant counts only if its own round trip is under a third of that. So one slow follower, or a delay on every
link, causes no election. The rule only changes when an ordinary election starts, and no proof depends on a leader's lease.

**Rejected.** An earlier transfer by the leader: after 400 ms it cannot know whether the followers' links are slow too. Several batches in flight would need a new
protocol for their order.

**Cost.** A leader whose event loop reads frames over 400 ms late can be replaced. A slow follower sends ten pre-votes a second for each group.

**Test.** `SlowLinkWriteLatencyTest`.
