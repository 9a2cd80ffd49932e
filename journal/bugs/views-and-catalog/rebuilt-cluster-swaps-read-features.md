# An open client misread the answers of a rebuilt cluster

Found by an independent tester (a model).

After a rebuild with the same `cluster_id`, a Java client returned swapped or empty features as `FRESH`. It kept its routing table, whose
version was higher, and checked an answer only by the view's id, name and entity. The feature order or the partition count had changed.

Each answer now has a `ViewFingerprint` in an optional field: a hash of the partition count, the entity id, the key's types, the
version and the feature names. The client refuses an answer whose hash differs from its own.

Adopting a table with a lower version was rejected, since an outdated node has one too. With [history ids](../../history-id.md), a client follows a cluster that a metadata leader confirms
at most of its addresses. It still refuses one at mostly other addresses, whose messages equal those of a [rehearsal](../backup-and-restore/rehearsal-captures-clients.md) beside an original that is down.

Cost: 10 bytes in each answer, and one pass over the view's features on each side (not timed). Clients and nodes of c74e9a4 make no check.

Tests: `ViewFingerprintTest` and `RebuiltClusterTest`.
