# An invalid event held all of a source's partitions

**Found by** an independent tester (a model), in the fix of [a source's holds](../added-keys/added-key-held-no-source.md). No release had it.

**Symptom.** One Java source's batch had an invalid event, and one for a stalled partition. All other partitions were stale until the call ended.

**Cause.** An event that a newer catalog could make valid holds every partition. That hold ended only with the whole call.

**Fix.** `WriteOperation.dispatch` reports the rejection once the catalog is confirmed, and that ends the hold.

**Test.** `DeclaredSourceTest.rejectedEventHoldsNothingWhileItsBatchIsPending`.
