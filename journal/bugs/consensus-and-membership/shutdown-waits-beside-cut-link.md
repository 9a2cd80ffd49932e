# SIGTERM beside a cut link waited 24 s

**Found by** an independent tester (a model).

**Cause.** A stopping node [waits for the removal](start-beside-unresponsive-voter.md) of a voter that does not answer it. But a leader that
[reaches both ends](cut-link-removes-healthy-voter.md) removes neither, and a pair removes no voter.

**Fix.** An append that requests a reply says, in an optional field, whether all followers are responsive. The wait for a peer ends if the leader says so over 500 ms after the
signal, and after that peer's last answer. A committed pair does not wait. Only the time of the exit changes. On separate processes, it took 2.7 s.

**Tests.** `UnresponsiveVoterTest.shutdownDoesNotWaitForAPeerBehindACutLink` and `shutdownDoesNotWaitForThePausedVoterOfAPair`.

## Open: the paused peer returns first

A tester saw one write take 23.6 s after a SIGTERM beside a paused node. Separate processes show a cause that fits: the stopping node waits until the paused one is removed, and then
exits as one of the pair. If the paused node resumes, writes still wait for the stopped one. c74e9a4 exits at once, and takes writes in that order, but not if the stopped node returns first.

At the exit, it is unknown which returns first. If the other two may form a quorum, the restart rule needs both of their reports. Serving both orders needs a new rule:
the pair keeps the paused node as a learner, and a restart skips its report if the other voter has led ever since. That was not built. It changes the rule that prevents losses, also for
replaced processes and `recover`, to shorten an outage in which two of three nodes were out.

A second review found no smaller rule. An earlier exit only swaps the order that waits. If the stopping node leaves the pair first, the remaining voter must commit the next
membership alone, so that entry has one copy. If its disk is then restored, it names a pair that the stopped node has left, and the restart rule has no proof for that case.

`StoppedPairVoterTest` is expected to fail.
