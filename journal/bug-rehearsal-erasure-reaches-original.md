# A rehearsal's erasure reached the original

**Found by** a review, and reproduced by an independent tester (a model).

**Symptom.** A key was erased only in a rehearsal. The original lost its events at its next restore.

**Cause.** A stored erasure had no owner, so every cluster imported all of them.

**Fix.** `erasure_owners/` names a history id of the cluster that accepted each erasure. A cluster imports its own and its ancestors'. It imports another's only from the time between its source's last upload and its own start: that is the earlier restore which it replaces. The `RestoreRecord` keeps the source's end, also after `backup delete`.

Importing only the ancestors' erasures would bring a key back when one backup is restored twice.

**Cost.** One more object for each erasure. Erasures of 0.3.0 have no owner, and still apply to all. An erasure on a rehearsal after the original has stopped for good still applies to the next restore, because that rehearsal cannot be told from a replacement.

**Tests.** `StoreLineageTest`. `LateRehearsalErasureTest` is expected to fail.
