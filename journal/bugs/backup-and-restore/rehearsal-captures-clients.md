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

The client's rule was too strict, and [was relaxed](../clients-and-sessions/former-nodes-block-clients.md).

**Rejected.** Always refusing such an offer: a restore on partly new machines would need new clients, and seeds can be aliases.

**Cost.** After a restore that changes half of the addresses, a client waits up to 3 s for silent former ones. An empty node whose seeds have
mostly moved joins 3 s later.

**A producer that reaches only the copy.** A request over HTTP or the Kafka port names no history, and a new client knows none, so the copy takes its writes. A review (a model) noted that `restore --backup` knows both the role and the original's addresses.
It now refuses a rehearsal, declared or by default, that has a client address of the backup's cluster or of the replacement that ran last (`RoleSelector`). It compares the advertised names, so it misses an alias.
That costs a rehearsal on an isolated network with the original's host names, which needs other names or ports.

**No fix covers a copy that is not known as a rehearsal**: a cold copy, or a restore without `--role` while the original is stopped. Let node 1 of the original be stopped, and a node of the copy run at its address. The links between the copy and the other nodes are cut, which the fault model allows. A producer sends to that address.

| execution | the copy is | the write must |
| --- | --- | --- |
| 1 | a rehearsal, and the producer is the original's | fail |
| 2 | a restore on partly new machines | succeed |

The copy has the same disks and messages in both, and the producer the same answers. So a rule that stops the write in 1 stops a restore that the manual allows. Requiring a role would stop every restore that follows the manual of 0.3.0.
Only the operator can separate them, with a role, another address, or other tokens for the copy. `ClusterCopyTest.newClientThatReachesOnlyACopyWritesNothing` is expected to fail.

**Tests.** `ClusterCopyTest`, `FirstMetadataRuleTest`, `PeerAdmissionTest`, `RestoreRoleTest#rehearsalAtAnAddressOfTheOriginalIsRefused`; `scripts/mutate table-of-copy metadata-of-copy rehearsal-needs-other-addresses`.

Checked by a review (a model): the shortened proof holds while a restore needs no role. A copy with only some of the original's addresses could be refused as ambiguous, but not one with all of them, which is the ordinary restore.
