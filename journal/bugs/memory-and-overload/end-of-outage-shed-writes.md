# Writes became unknown as an outage ended

**Found by** an independent tester (a model), after two nodes had paused for 25 s.

**Cause.** Partitions resume one by one. After the first acknowledgment, the client took all others for stalled, and shed their events to free its buffer.

**Fix.** After a period in which records waited and nothing was acknowledged, a stall counts from the first acknowledgment.

**Cost.** A partition that stays down fills the buffer for 2 s longer.

**Test.** `StalledPartitionTest.partitionThatResumesASecondAfterAnotherFailsNoWrite`.
