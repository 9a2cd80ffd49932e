# A leader with one cut link removed a healthy voter

**Found by** an independent tester (a model), on separate processes. It is open for a link that refuses connections.

**Symptom.** The link between nodes 2 and 3 dropped packets, and node 2 was killed 15 s later. The partitions that it had led stayed down, although
nodes 1 and 3 had always been connected.

**Cause.** The leader judged node 3 by its own link, and formed a pair with node 1.

**Fix.** A voter without a leader sends pre-votes. A follower that gets them for 1 s beside a live leader starts a pre-vote of its own, as
[for a slow leader](bug-slow-leader-link-delays-writes.md). A prompt grant shows that their link works in both directions, and an ordinary election
follows. The new leader reaches both peers, so it removes neither. No message changes.

Another tester (a model) found that in an idle group, a cut voter with the lower id refused that pre-vote, since it was pre-voting itself. That
tie-break now applies only to pre-votes that crossed.

**Cost.** The new leader cannot see when the link heals, so it returns the role to the preferred leader after 10 s. While the link is cut, the group
therefore has two elections about every 12 s, and one replica lags for about 1.5 s between them.

**Open.** If the link refuses connections, the removal after 1 s comes first. An earlier election would follow every short stall. The leader would
have to ask the remaining voter whether it reaches the third, which needs a new field.

**Test.** `CutLeaderLinkTest`, with one expected failure.
