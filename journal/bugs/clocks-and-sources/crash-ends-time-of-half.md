# A crash stopped writes after a start of half of the machines

**Found by** an independent tester (a model), as a gap in [the cold start fix](../index-nodes/cold-start-needs-index-nodes.md). Three replica nodes took writes without
their three index nodes. Writes stopped 10 s after one of them crashed.

**Cause.** `ClusterClock` required the half's agreement at every update, and the dead node's sample expired.

**Fix.** Once the time allows writes, it runs on the monotonic clock while every known clock is within 1 s of it and no time is lost. The conditions for
setting it are unchanged, and it still serves no read.

**Test.** `ClusterClockTest.timeOfHalfOfTheVotersLastsUntilAClockContradictsIt`.
