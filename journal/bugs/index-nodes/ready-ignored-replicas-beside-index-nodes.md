# With index nodes, `READY` ignored the replicas

**Found by** a review. A version became `READY` while only one replica could answer its decisions with `write`, and a replica's failed replay was never reported.

**Cause.** Beside index nodes, replicas reported no views.

**Fix.** They report them. From feature level 4, `READY` also needs two replicas of each partition. A replica's failure fails the version, as without index nodes.

**Failed attempt.** Waiting for every replica let one full disk block a replay, which index nodes had tolerated.

**Cost.** Larger reports during a replay, and a replay waits while two replicas lack disk space.

**Test.** `IndexCopyAvailabilityTest.versionIsReadyOnlyOnceTwoReplicasCanAnswerItsDecisions`.
