# A starved follower blocked writes beside a paused node

**Found by** a run on [twelve machines](../../twelve-machines-in-zones.md#the-repeat). While a zone was paused, acknowledgments took up to 17 s.

**Cause.** It was a second fault. The hypervisor withheld 1.1 to 1.35 of one survivor's two cores, and its indexes were 13 s behind before the pause.
Its stalls exceeded the leaders' 500 ms wait for a quorum. They resigned, and told the voter that had answered last to campaign, which was that node.
Elections then took seconds, and no leader lasted the 10 s after which a silent voter is removed.

**Fix.** A pair already [keeps its leader](../../restart-beside-dead-node.md) until the follower is down. That now also holds once the third voter has fallen silent while the leader
still had its quorum. A leader that loses both followers at once resigns after 500 ms, as before. No safety rule depends on a timeout.

**A mistake.** The first rule also kept a leader whose last follower had joined a new term. `SharedHeartbeatTest` caught that. A follower whose heartbeats continue without
a gap now does not count. The runs below had the first rule.

**Cost.** After that order of failures, a leader that can send but not receive stays for 10 s.

**Measured.** Three processes ran on day 35. One had a single CPU, of which a real-time process took 60% in bursts of 200 ms on average. Another was paused for 20 s. Each row is one run.

| build | leaderships given up during the pause | slowest acknowledgment | not fresh |
| --- | --- | --- | --- |
| before | over 70 | 12.7 s | 37% |
| after | 0 | 7.9 s | 39% |

**Left.** A pair commits at the speed of its slower node, and that node cannot carry the load. With bursts of 25 ms, the old build had no such transfer, and a slowest write of 1.6 s.

**Test.** `StarvedFollowerTest`.
