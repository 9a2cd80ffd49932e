# A second `recover` applied a rehearsal's erasure

**Found by** an independent tester (a model). A restored cluster lost a key's events at a `recover`, after the `latest-...` from before an earlier one had been deleted.

**Cause.** A cluster skips other clusters' erasures from after its start, which it takes from its oldest `positions/` object. `backup delete` removed that, so the start moved.

**Fix.** A restored cluster keeps its oldest positions when it deletes its own earlier upload. The first fix kept them for every cluster, so a deleted copy left an object behind. A rehearsal's [recorded role](rehearsal-erasure-reaches-original.md) now excludes its erasures in any case.

**Cost.** One small object stays for each such deletion.

**Test.** `StoreLineageTest#recoverySkipsALaterClustersErasureOnceTheFirstUploadIsDeleted` and `deletedUploadOfAnotherClusterLeavesNoPositions`.
