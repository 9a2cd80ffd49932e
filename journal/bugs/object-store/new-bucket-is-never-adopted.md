# A new SeaweedFS store was never adopted

**Found by** an independent tester (a model). A cluster on a server that creates the bucket at its first write uploaded nothing, and the status said only that the store's identity was not yet recorded. 0.3.0 worked there.

**Cause.** The metadata leader listed the identities before its first write, and only logged the failure. The tests' fixture writes an object first.

**Fix.** It writes an identity if the listing fails. A node that waits for the identity lists the store itself, and reports that failure instead.

**Cost.** A passing failure can leave a second identity object, which changes nothing.

**Test.** `IdentifiedStoreTest`.
