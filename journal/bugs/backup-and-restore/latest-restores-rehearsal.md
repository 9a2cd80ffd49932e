# `latest` restored a rehearsal

**Found by** an independent tester (a model).

**Symptom.** An idle original outlived its rehearsal. `restore --backup latest` then had the rehearsal's test events, with no error.

**Cause.** A cluster that was restored from all of another's state counted as its continuation.

**Fix.** It does so only if its first stored positions follow the other's last. Otherwise the error lists the ids.

**Cost.** None.

**Tests.** `StoreLineageTest#latestIsAmbiguousOnceAnIdleOriginalHasRunBesideItsRehearsal`.
