# An empty node admits a node that missed a restore

**Found by** an independent tester (a model), on separate processes at both feature levels.

**Symptom.** Node 3 missed the first of two restores, and nodes 1 and 2 refused it. An added node passed its discarded drop of a stream on to them, and 200 of 200 keys
lost their events. With node 2 emptied instead, partitions had no leader, or `FRESH` answers had discarded events in place of an acknowledged one. Once, node 2 exited with code 70.

**Cause.** Only `restore` writes restore markers, so a node that starts empty refuses neither side. `FirstMetadataRule` compares only epochs, so each side confirms the other's metadata.

**Attempt.** A metadata snapshot message has the sender's markers, which an empty node adopts and stores with the metadata. A peer with other markers confirms nothing.
The tester's five cases and the rolling upgrade passed. The change is not included, because its two simulator tests failed in their setup with "one leader in a term",
and that was not explained. It also would not cover an empty node that reaches no restored node.

**Fix.** [History ids](../../history-id.md) are inside the metadata. `MissedRestoreTest` covers both cases.
