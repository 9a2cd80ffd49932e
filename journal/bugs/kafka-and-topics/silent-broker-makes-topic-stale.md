# A silent Kafka broker makes a topic's views stale

**Found by** an independent tester (a model). The views are stale until Kafka fences the broker, by default after 9 s. **No fix exists** that keeps the bound true.

| the silent broker | execution 1 | execution 2 |
| --- | --- | --- |
| leads one of the topic's partitions | It has crashed, or gets no record. | Only the nodes are cut off from it, and it acknowledges records. |
| leads none, by the other brokers' metadata | It has crashed. | It leads a new partition, or has won an election, and the others' metadata lags. It acknowledges records. |

In each row the other brokers give the same answers, so the nodes give one bound. It must cover execution 2, where an acknowledged record is missing. Any Kafka partition can have any key, so that holds for all keys.
Only the fencing ends execution 2, and a lower `broker.session.timeout.ms` in Kafka shortens the wait.

**Tests.** `TopicSimulationTest.staysFreshWhileASilentBrokerGetsNoRecords` is the first execution, and an expected failure. `reportsNoBarrierPastTheRecordsOfASilentBroker` is the second.
The mutation `topic-silent-broker` ignores a silent broker.

A review (a model) found that the proof holds for a reader that asks only brokers. Followers' log ends would not help: the producer may use `acks=1`, or the leader may have shrunk its in-sync set while their metadata lags.
