# The status said that a source was 57 years behind

**Found by** an independent tester (a model), just after a restart. **Fixed.**

**Cause.** A partition without a barrier ages from the Unix epoch. The source's age counted as unknown only if no partition had one.

**Fix.** It is unknown if any partition has none, and the problem names the lagging partitions.

**Test.** `SourceWatermarksTest.ageIsUnknownWhileOnePartitionHasNoBarrier`.
