# A rehearsed restore sent Kafka producers to the original

**Found by** an independent tester (a model), on separate processes.

**Symptom.** A producer connected to the copy before that had a metadata leader. The original stored 200 of its 200 events.

**Cause.** Only routing tables were withheld while the metadata had the backup's addresses; Kafka metadata was not. A node that the backup
did not list withheld nothing, since it had not moved.

**Fix.** The Kafka port names brokers only once the node's own client has a routing table. A node gives out no table until it is registered.

**Cost.** A starting node closes Kafka connections at their metadata request until then, as it did while it had no metadata.

**Tests.** `MetadataHandlerTest#nodeThatWithholdsItsRoutingTableNamesNoBroker`, `MovedClusterTest#newNodeGivesClientsNoAddressBeforeALeaderHasRegisteredIt`.
