# A fresh answer lacked one event of an initial load

**Found by** a rerun of a tester's script for soft-deleted schemas, at adabe533. **Open**: the cause is unknown, so there is no test.

Kafka had acknowledged 10 Avro events of one key, in a topic with three partitions. Then a new cluster of three nodes got its first pipeline, on CPUs that a build shared.
The first `FRESH` answer whose bound covered those acknowledgments counted 9, and `rejected` listed none. The script read no later answer, so it is unknown whether the event was lost or the bound false.

| attempt to repeat it | result |
| --- | --- |
| The script, with a new cluster each time, on busy CPUs | 52 runs counted 10. |
| New topics on one running cluster, with the events divided 3, 3, 3 and 8, 1 among Kafka's partitions | No load lacked an event. |
| Reading `TopicReader`, `KafkaCursor`, `TopicWriter`, `BarrierTracker` and the merge of claims | No path was found. |

The first record waits for its schema, which makes the cursor seek back. Recent changes nearby are 8dd56901 (a reader's handover), 875c4afa (empty fetches) and e3d8fedc (claims for added keys).
The next attempt should keep the cluster, and compare a later answer and an export with Kafka's offsets.
