# An absent mount counted as an empty store

**Found by** an independent tester (a model).

**Symptom.** While a `file://` store's mount was absent, backups and erasures succeeded and vanished, and history was evicted into the mount point.

**Cause.** Nothing identified a store, and `DirectoryStore` creates its root.

**Fix.** The metadata leader reads or creates `identity/ID`, and commits the id. `IdentifiedStore` checks that object before and after each listing, write and deletion, and before it reports a missing object. Until the id is committed, nothing is written. `status` names a failing store.

Requiring that the root exists is not enough, since a mount point exists. A fact in the process or on the node's disk misses a restart, or a new node.

**Cost.** It needs feature level 4. A directory costs two more `open` calls a request, and S3 one request in 2 s. An emptied store is refilled only after the operator creates the identity again, since it looks like an absent mount. A mount that the first metadata leader lacks still gets the identity; the other nodes then report that.

**Tests.** `ObjectStoreTest#emptiedStoreIsRefilledOnlyOnceItHasItsIdentity`.
