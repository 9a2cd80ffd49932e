# A node without `object_store` confirmed erasures

**Found by** an independent tester (a model).

**Symptom.** One node's configuration lacked `object_store`. It confirmed an erasure without storing it, so a restore served the key. `status` had no problem.

**Cause.** Only each node's configuration said whether the cluster has a store.

**Fix.** The metadata has the [store's identity](../object-store/absent-mount-is-empty-store.md). A node without a store then refuses erasures, reports none as purged where it leads, and is named in `status`. It still serves, because nodes get the setting one at a time.

**Cost.** It needs feature level 4.

**Tests.** `HttpServerTest#nodeWithoutTheClustersStoreRefusesAnErasure`, `ObjectStoreTest#leaderWithoutTheStoreReportsThatAndCompletesNoErasure`.
