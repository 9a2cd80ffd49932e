# Two replicas served a former catalog after one returned with an older disk

**Found by** a review, and reproduced in the simulator.

**Symptom.** One replica missed a `promote`. A second returned with a disk from before it, and the third reported to it and then failed.
The two answered a `latest` read with the former version, and a bound of 13 ms.

**Cause.** A command succeeds once two replicas of each partition have stored it. The restart rule recovered the log's position from the
reports, but not the metadata, which is fetched separately.

**Fix.** A node ignores a report while the report's frame names metadata that it lacks. A voter needs the reports of all other voters, and one
of those has the command. So it has the command before it counts in a majority.

**Rejected.** Holding all proofs until a version that was once named arrives: one lost node could then stop a healthy majority.

**Cost.** A node that has missed a metadata change can need one more round of reports, which is 100 ms.

**Test.** `MissedCommandTest#replicaWithAnOlderDiskFormsNoMajorityWithoutTheCommand`; `scripts/mutate metadata-before-reports`.
