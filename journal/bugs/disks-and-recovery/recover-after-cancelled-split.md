# `recover` after a cancelled split blocked all writes

**Found by** a review, and reproduced by an independent tester (a model). A node crashed while a split was copying, and the split was cancelled.
After `recover` on that node, the metadata leader added 30 history ids a second, and no partition took a write. After 256 ids, intact nodes refused each other.

**Cause.** The node reported a loss for each discarded child until the metadata had a higher loss count for it. The metadata keeps no count for a partition that does not exist.

**Fix.** The leader ignores such a report. The node drops it once it has a leader's metadata version, and no sooner, because its logs can be newer than its metadata.

**Cost.** None.

**Tests.** `PartitionSplitTest#lossOfADiscardedChildIsNeverRecorded`, and the scenario `RECOVERY_DURING_SPLIT`.
Every simulated run now requires that the metadata stops changing once the faults end, except for retention horizons.
