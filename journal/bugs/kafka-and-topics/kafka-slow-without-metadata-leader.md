# Without a metadata leader, Kafka events with an undeclared property were slow

Found by an independent tester (a model).

A producer with 16 KiB batches got 4,881 of 20,000 such events acknowledged in 11 s. Each write confirms the catalog
(journal/bugs/kafka-and-topics/kafka-validates-by-outdated-catalog.md), and a connection's writes are serial. Without a lease, that took a routing refresh, which
nodes delay by 200 ms so that a client first tries others.

`RoutingService.confirmCatalog` now requests a proof from one partition, and answers in the duty cycle in which it arrives. The evidence is the
same as for a refresh: a round trip with a majority, whose frames name no newer metadata. The same load is acknowledged within 0.1 s.

Leaving the check to the partition leaders was rejected: a `reject_batch` batch could then be applied in part.

Cost: one more round trip for each such write. A node with no replica that reaches a majority still needs the refresh.

Tests: `MissedCommandTest.nodeWithoutAMetadataLeaderConfirmsItsCatalogInOneRoundTrip` and `outdatedNodeDoesNotConfirmItsCatalog`.
