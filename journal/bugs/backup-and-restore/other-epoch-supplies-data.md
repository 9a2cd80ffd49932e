# Writes and files crossed a restore

**Found by** independent testers (models), on separate processes.

**Symptom.** A restore was rehearsed at new addresses, and the copy's acknowledged writes were stored in the original. When one node
missed a restore, the others repaired their history from its discarded segments.

**Cause.** Only frames checked the restore epoch. Hellos changed addresses, file connections were served, and writes were appended
whatever their epoch. A copy also dialed the addresses in its cached metadata, and gave them to its clients.

**Fix.**

- The hello and its reply carry the epoch, and both ends check it. That covers addresses, segments and bases. For a peer of an earlier
  release, its latest frame decides about files.
- A node refuses a write of another epoch.
- If a node and all its seeds have moved, `AddressPublisher` withholds the cached addresses. The node gives no routing table until the
  metadata has the new ones.
- A review noted that a node with a damaged metadata cache admitted any epoch. `VersionMarker` now keeps the epoch.

**Cost.** The HTTP and Kafka ports of a node with a new address serve only once a metadata leader has registered it.

**Tests.** `ForeignDataSimulationTest`, `MovedClusterTest` and `PeerAdmissionTest`; `scripts/mutate fencing`.
