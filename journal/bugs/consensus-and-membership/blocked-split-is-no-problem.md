# A split beside a cut link waited with no problem in the status

**Found by** an independent tester (a model), once. The simulator reproduces it.

**Symptom.** With the link between two replicas cut, a split stayed in `COPYING`. Only `split.wait_reason` named a cause, as it does during every copy.

**Cause.** A new partition starts only once all of its replicas have reached each other. The status takes its problems from the listed partitions, and a new one is not yet listed.

**Fix.** The status has a warning while a replica of a new partition is blocked and knows no leader.

**Fix, for a failed node.** From feature level 4, if one host is `DOWN` and one of its new partitions has no leader, the metadata leader discards the attempt.
The next one records that host as omitted, and its partitions are founded with the other two voters. That is the state that a removal leaves, so the host returns as any removed voter does.
The founding voters stay a function of one committed attempt, and every restart rule applies unchanged.

**Cost.** The copy starts again. The metadata has one more optional component.

**Open: a cut link.** The split still waits for a link between two running replicas that is cut as the copy starts. Reads and writes go on, and `--cancel` ends it. No proof excludes a fix.

**Failed attempt.** The metadata leader omitted one end of the link, as it does a failed node. The split then ended, but that node's replicas could not join until it reached both voters. In the simulator it was unready, and after a crash of the other end, writes to a new partition timed out. The waiting split has neither fault.

These were rejected, unbuilt:

| design | why not |
| --- | --- |
| Skip the restart rule for a replica whose process passed it for the parent before the attempt. | Peers adopt a process for each shard, and a child's shard differs from its parent's. Two live processes of one node could each form a quorum. |
| Relay the reports through the third node. | A peer adopts a process through their own link, so that needs new messages and a new argument for every restart. |

**Tests.** `SplitBesideFaultTest`, whose `splitEndsBesideALinkThatIsCutAsItStarts` is expected to fail, and whose `splitBesideACutLinkKeepsAllNodesReadyAndSurvivesACrash` has the checks that the attempt failed; `StatusProblemsTest`; the scenario `FAILURE_AT_SPLIT_START`.
