# A new Kafka producer was directed to dead nodes

**Found by** a developer (a model). With two of four nodes dead, a new producer got no valid event acknowledged in 15 s, although its partition had a quorum.

| cause | fix |
| --- | --- |
| A leader's probe uses its first partition, whose other replicas can both be dead. After three failed probes, the node named a random one. | In a larger cluster, it first probes up to 16 replica sets of its own partitions, and names the best node that answers. |
| A producer id selects the partition whose nodes hold its sequences. Without their quorum, every batch times out. | The node tries up to 10 ids, for 500 ms each, until one has a quorum. |

**Cost.** An isolated node of a larger cluster answers a metadata request one probe later.

**Tests.** `MetadataHandlerTest.namesARunningNodeWhileTwoOfFourAreDown` and `KafkaConnectionTest.issuesAProducerIdWhoseSequencesHaveAQuorum`.
