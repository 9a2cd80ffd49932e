# A short pause ended a shutdown's wait for a removal

**Found by** an independent tester (a model), on separate processes. It is open for a pause at the start of the wait.

**Symptom.** Node 3 is unresponsive, and node 2 [waits for its removal](bug-start-beside-unresponsive-voter.md) after SIGTERM. Node 1 pauses
for 0.7 s. Node 2 exited at once without a warning, and after its start every partition waited for node 3's report.

**Cause.** `VoterRemovalCheck` ended the wait after 500 ms without a quorum. Also, a new leader restarts the 10 s removal timeout, which then
exceeds the wait's limit of 12 s.

**Fix.** A peer that has answered during the wait counts toward the quorum until it refuses connections. The limit is now 24 s, which covers
one change of leader. With the wait for peers that warm up, it is at most 72 s, as before.

**Cost.** A shutdown takes up to 24 s if the quorum is lost during the wait, and no connection is refused.

**Open.** The wait still ends if no quorum answers in its first 500 ms, which keeps a shutdown without a quorum prompt. The next step is to
give that up, and count every peer that refuses no connection. By reading, repeated changes of leader, or one after a warm-up wait of
over 48 s, can still exceed the limit. That needs a removal timeout that continues across leaders.

**Test.** `RestartWithSecondFaultTest`, in which `shutdownWaitOutlastsAPauseAtItsStart` is an expected failure.
