# An emptied node joined a rehearsed restore

**Found by** an independent tester (a model), on separate processes.

**Symptom.** A restore was rehearsed without node 5, and the copy was restarted. The original's node 5 later started with an empty
disk and joined the copy. The original's gateways took its routing table, and stored 1,000 of 1,000 acknowledged events in the copy.

**Cause.** `AddressPublisher` withheld the backup's addresses only in the first process. After a restart the node no longer counted
as moved, so the copy dialed the original's node 5.

**Fix.** The delta that registers the metadata leader's own move also empties the withheld peer addresses. That is replicated and
stored, so it covers restarts and nodes of the copy that start empty. A node whose address was erased registers it again.

**Rejected.** Withholding the addresses of all down nodes at each start: an emptied node whose seeds were removed depends on being
dialed, and a copy can restart before it finds a node down.

**Cost.** A node that was down while the others moved needs a seed at a new address.

[A copy at one of the original's addresses](rehearsal-captures-clients.md) needed further rules.

**Test.** `MovedClusterTest#restartedPartialCopyNeverUsesTheAddressesOfTheOriginal`; `scripts/mutate erased-addresses`.
