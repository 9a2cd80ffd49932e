# A short pause ended a shutdown's wait for a removal

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Node 3 is unresponsive, and node 2 [waits for its removal](start-beside-unresponsive-voter.md) after SIGTERM. Node 1 pauses
for 0.7 s. Node 2 exited at once without a warning, and after its start every partition waited for node 3's report.

**Cause.** `VoterRemovalCheck` ended the wait after 500 ms without a quorum. Also, a new leader restarts the 10 s removal timeout, which then
exceeds the wait's limit of 12 s.

**Fix.** A peer that has answered during the wait counts toward the quorum until it refuses connections. The limit is now 24 s, which covers
one change of leader. With the wait for peers that warm up, it is at most 72 s, as before.

**Cost.** A shutdown takes up to 24 s if the quorum is lost during the wait, and no connection is refused.

**A pause at the start.** The wait still ended if no quorum answered in its first 500 ms. Until a quorum has answered, every peer that refuses
no connection now counts. So a node that is cut off takes 24 s to stop. `UnresponsiveVoterTest` required a prompt exit beside two paused peers,
which is this very bug. It now requires that beside two that have exited. `GracefulShutdownTest` checks the 72 s.

**Repeated changes of leader** still exceeded the limit, as the simulator showed. A node's removal timeout now runs from the first time that it led any group beside the silent peer,
until that peer's next heartbeat. Each term still leaves the peer 1 s to answer, so the two running voters need about 20 s at most.

**Limit.** The shutdown must end before its supervisor's SIGKILL. If the quorum is lost meanwhile, or a new leader's timeout outlasts the 12 s that the longest warm-up wait leaves, the exit is
[a crash before the removal](start-beside-unresponsive-voter.md).

**Test.** `RestartWithSecondFaultTest`.
