# A leader with one cut link removed a healthy voter

**Found by** an independent tester (a model), on separate processes.

**Symptom.** The link between nodes 2 and 3 dropped packets, and node 2 was killed 15 s later. The partitions that it had led stayed down, although
nodes 1 and 3 had always been connected.

**Cause.** The leader judged node 3 by its own link, and formed a pair with node 1.

**Fix.** A voter without a leader sends pre-votes. A follower that gets them for 1 s beside a live leader starts a pre-vote of its own, as
[for a slow leader](slow-leader-link-delays-writes.md). A prompt grant shows that their link works in both directions, and an ordinary election
follows. The new leader reaches both peers, so it removes neither. No message changes.

Another tester (a model) found that in an idle group, a cut voter with the lower id refused that pre-vote, since it was pre-voting itself. That
tie-break now applies only to pre-votes that crossed.

**Cost.** The role returns to the preferred leader after 10 s at the earliest, and [only once the link has healed](cut-link-repeats-elections.md).

**A link that refuses connections.** The removal after 1 s came before that election, and an earlier election would follow every short stall. A follower's reply now says, in an
optional field, that it is getting pre-votes. The leader then applies the 10 s timeout. A pair forms only after the remaining follower has acknowledged a new entry, so that
reply is current. A dead process sends no pre-vote, and a later removal is always safe. A voter that restarts behind the cut cannot campaign, and is still removed. This part was run only in the simulator.

**Test.** `CutLeaderLinkTest`.
