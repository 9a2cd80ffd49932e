# A rehearsed restore stored its events in the original cluster

**Found by** an independent tester (a model). A restore was rehearsed without index node 5, and the original was then restored with a
later time. 800 of 800 events sent to the copy's HTTP ports counted in the original's answers.

**Cause.** [The copy erased](emptied-node-joins-rehearsal.md) only peer addresses. Its routing table still had the client address of
the original's node 5. Its gateways asked that node, and took the original's table because of its higher version.

**Fix.** The same delta erases the client and Kafka addresses. A client treats an empty address as a failed connection, as the previous
release's code does. `/v1/bootstrap` and Kafka metadata omit such nodes. The status keeps the HTTP URL, which no node dials.

**Rejected.** Removing the node from the routing table: clients need an address for each listed replica.

**Cost.** By reading: while an address is erased, a node of the previous release has an empty line in `/v1/bootstrap`. The Java client skips
it, but the command line's `ApiClient` does not. If all its probes fail, such a node can also fail a Kafka metadata request.

[A copy at one of the original's addresses](rehearsal-captures-clients.md) needed further rules.

**Tests.** `MovedClusterTest#partialCopyGivesClientsNoAddressOfTheOriginal`, `MetadataHandlerTest#isolatedNodeNamesNoNodeWithAnErasedAddress`.
