# A rehearsed restore captured the original's clients

**Found by** an independent tester (a model), by reading. Tests with fake nodes reproduce it.

**Symptom.** One node of a restored copy ran at the address of a stopped node of the original. A client that asked it took the copy's routing
table, and so sent all later writes to the copy. An emptied node of the original could join the copy in the same way.

**Cause.** Clients and empty nodes took the higher restore epoch to be the cluster's successor. But only a restore stops the original.

**Fix.** Both compare the offer with the addresses that they already know.

| who | rule |
| --- | --- |
| Java client, and so each gateway | If a table of another history lacks at least half of its addresses, `ClusterCopyDetector` asks those first. While one has another history, the table is refused; for good if that node has a metadata leader. A new client applies this to its bootstrap addresses. |
| Empty node | `FirstMetadataRule` holds metadata that lists at most half of its seed addresses for the silence timeout, and prefers any that lists more. Before it accepts a seed's id at another address, `PeerSession` dials the seed, since each id has one link. |

The client's rule was too strict, and [was relaxed](bug-former-nodes-block-clients.md).

**Rejected.** Always refusing such an offer: a restore on partly new machines would need new clients, and seeds can be aliases.

**Cost.** After a restore that changes half of the addresses, a client waits up to 3 s for silent former ones. An empty node whose seeds have
mostly moved joins 3 s later.

**Limit.** A client or empty node that reaches the copy and no node of the original cannot tell the copy from a restore: it receives the same
messages in both cases. A producer over HTTP or the Kafka port is such a client at each request, which names no history. The copy cannot refuse it either: while it does not reach the original, its disks,
configuration and messages equal those of a restore on partly new machines, which must take writes. `ClusterCopyTest.newClientThatReachesOnlyACopyWritesNothing` is expected to fail.

**Tests.** `ClusterCopyTest`, `FirstMetadataRuleTest`, `PeerAdmissionTest`; `scripts/mutate table-of-copy metadata-of-copy`.
