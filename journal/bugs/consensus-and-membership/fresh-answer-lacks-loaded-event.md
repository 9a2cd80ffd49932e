# A fresh answer seemed to lack one event of an initial load

**Found by** a rerun of a tester's script for soft-deleted schemas, at adabe533. **Refuted**: the script's producer loses records before Kafka stores them.

The script created a topic, and librdkafka reported 10 Avro events of one key as delivered. A new cluster then loaded the topic, on busy CPUs. Its first `FRESH` answer counted 9, and `rejected` listed none.
That did not repeat in 52 runs, and two readings of the reader, the claims and the decoder found no path.

**Cause.** The script produces as soon as the broker's metadata lists the topic, which is before the broker leads its partitions. librdkafka's log of a failing run shows the rest:

1. The first batch, with sequence 0, gets `NOT_LEADER_OR_FOLLOWER`.
2. The second is already in flight. The broker has become the leader, knows nothing of the producer, and accepts sequence 1.
3. librdkafka takes that success as proof of the first batch (`IMPLICITACK`), and reports it as delivered.

These runs used the script's broker and producer settings on one CPU, with no freshpipe node (librdkafka 2.0.2, Kafka 4.4.0). Each produced 10 records to a new topic, with gaps of up to 2 ms, and summed Kafka's end offsets.

| the producer starts | topics | with fewer than 10 records |
| --- | --- | --- |
| at once, as in the script | 1,031 | 8, most of them with 9 |
| once every partition's leader answers | 1,200 | 0 |

An independent tester (a model) got the same result separately. The original run kept no offsets, so its cause is inferred from the equal symptom.
A test that produces to a new topic with librdkafka must first wait for its end offsets. The Kafka port [guards against the same inference](../../kafka-sequences.md).

Checked by a review (a model): it holds as the likely cause. On a busy CPU, the same script lost records in 3 of 12 topics, with `IMPLICITACK` in the log, and in 0 of 200 after waiting for the leaders.
