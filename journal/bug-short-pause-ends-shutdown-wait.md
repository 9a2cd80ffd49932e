# A short pause ended a shutdown's wait for a removal

**Found by** an independent tester (a model), on separate processes.

**Symptom.** Node 3 is unresponsive, and node 2 [waits for its removal](bug-start-beside-unresponsive-voter.md) after SIGTERM. Node 1 pauses
for 0.7 s. Node 2 exited at once without a warning, and after its start every partition waited for node 3's report.

**Cause.** `VoterRemovalCheck` ended the wait after 500 ms without a quorum. Also, a new leader restarts the 10 s removal timeout, which then
exceeds the wait's limit of 12 s.

**Next step.** Count a peer that has answered since the signal until its process ends, and let the limit cover a second leader.

**Test.** `RestartWithSecondFaultTest.shutdownWaitOutlastsAPauseOfTheHealthyPeer`, an expected failure.
