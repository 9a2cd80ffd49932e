# A second `recover` applied a rehearsal's erasure

**Found by** an independent tester (a model). A restored cluster lost a key's events at a `recover`, after the `latest-...` from before an earlier one had been deleted.

**Cause.** A cluster skips other clusters' erasures from after its start, which it takes from its oldest `positions/` object. `backup delete` removed that, so the start moved.

**Fix.** The deletion keeps a restored cluster's oldest positions. A rehearsal's [recorded role](bug-rehearsal-erasure-reaches-original.md) now excludes its erasures in any case.

**Cost.** One small object stays for each deleted upload of a restored cluster.

**Test.** `StoreLineageTest#recoverySkipsALaterClustersErasureOnceTheFirstUploadIsDeleted`.
