# Three faults raised no alert or no problem

**Found by** an independent tester (a model), with Prometheus.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| With index nodes, a replica's log stalls, and `problems` is empty. | The status took ages only from the nodes that serve reads. | A warning names the replica. | `IndexNodesTest#statusNamesAStalledReplica` |
| Both index nodes of a partition are down. | No rule covered refused reads. | `FreshpipeReadsRefused`. It sees only HTTP reads, since a Java client's reach no node. The counter starts at 0, or the first refusals would be missed. | `alerts-test.yaml`, `RequestMetricsTest` |
| An emptied node never joins. | It has no replicas, and can be scraped. | `FreshpipeNodeNotReady`. | `alerts-test.yaml` |
