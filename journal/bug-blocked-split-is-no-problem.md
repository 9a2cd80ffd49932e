# A split beside a cut link waited with no problem in the status

**Found by** an independent tester (a model), once. The simulator reproduces it.

**Symptom.** With the link between two replicas cut, a split stayed in `COPYING`. Only `split.wait_reason` named a cause, as it does during every copy.

**Cause.** A new partition starts only once all of its replicas have reached each other. The status takes its problems from the listed partitions, and a new one is not yet listed.

**Fix.** The status has a warning while a replica of a new partition is blocked and knows no leader.

**Open.** The split still waits for that link, or for a node that fails as the copy starts. A new partition cannot be told from one whose disks are old, as for
[a founding node](bug-start-beside-unresponsive-voter.md). That proof does not carry over: the metadata has a leader, and could select a new partition's first voters. That was not built.
Reads and writes go on meanwhile, and `--cancel` ends the split.

**Tests.** `SplitBesideFaultTest`, `StatusProblemsTest`.
