# A short pause ended a shutdown's wait for a removal

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Node 3 is unresponsive, and node 2 [waits for its removal](bug-start-beside-unresponsive-voter.md) after SIGTERM. Node 1 pauses
for 0.7 s. Node 2 exited at once without a warning, and after its start every partition waited for node 3's report.

**Cause.** `VoterRemovalCheck` ended the wait after 500 ms without a quorum. Also, a new leader restarts the 10 s removal timeout, which then
exceeds the wait's limit of 12 s.

**Fix.** A peer that has answered during the wait counts toward the quorum until it refuses connections. The limit is now 24 s, which covers
one change of leader. With the wait for peers that warm up, it is at most 72 s, as before.

**Cost.** A shutdown takes up to 24 s if the quorum is lost during the wait, and no connection is refused.

**A pause at the start.** The wait still ended if no quorum answered in its first 500 ms. Until a quorum has answered, every peer that refuses
no connection now counts. So a node that is cut off takes 24 s to stop. `UnresponsiveVoterTest` required a prompt exit beside two paused peers,
which is this very bug. It now requires that beside two that have exited. `GracefulShutdownTest` checks the 72 s.

**Limit.** By reading, repeated changes of leader, or one after a warm-up wait of
over 48 s, can still exceed the limit. That needs a removal timeout that continues across leaders.

**Test.** `RestartWithSecondFaultTest`.
