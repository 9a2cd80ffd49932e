# A restart during a store outage stayed unready

**Found by** an independent tester (a model).

**Symptom.** A node had missed events that its peers evicted. It copied their stubs, and kept failing to fold them from the absent store.

**Cause.** A replica asked for a peer's base only if history was missing or long, and stubs count as history.

**Fix.** A replica that would fold a stub first takes any newer base of a peer. A replica evicts only what its own bases cover, so that base needs no store.

**Cost.** Such a restart copies a base where it folded a few objects.

**Tests.** `ObjectStoreTest#nodeThatMissedEvictedEventsRestartsWithoutTheStore`.
