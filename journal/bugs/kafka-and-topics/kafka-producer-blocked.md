# A recreated stream or an invalid record blocked a Kafka producer

Found by an independent tester (a model).

## A recreated stream

Every batch of an idempotent producer got `NOT_ENOUGH_REPLICAS`, and `problems` was empty. Its position was kept by stream id, so
the new stream expected sequence 0, while the producer continued its numbers.

`SequenceGuard` now keeps the position under a hash of the topic's name. It also advances and reads the one by id, which is
all that nodes of earlier releases know; the later wins. That doubles the sequence requests, which run in parallel. Accepting any first
sequence of a new stream was rejected, since it allows gaps. A batch that is refused twice makes its producer appear in `problems`.
`PipelineChangeTest` shows both.

## An invalid record without a metadata leader: open

Only the metadata group stores invalid records. Without its leader, a batch with one times out, and blocks its producer.
Nothing that was acknowledged is lost. `UnstoredInvalidRecordTest` is the expected failure.

**Failed attempt.** A spool kept such records in files on a majority of one partition's nodes, and acknowledged the batch. It passed the tester's case, but
[lost acknowledged records](drain-loses-spooled-records.md), and was removed. [Two other fixes](kafka-producer-starts-on-dead-nodes.md) that the case needed remain.

**Not attempted.** A record type in the partition logs would be as durable as events, but every reader of history would have to keep it.

## A full store: no fix is possible

A batch with an invalid record fails whole. Later batches succeed, and nothing that was acknowledged is lost.

A produce response has one error code for a batch. Success means that the invalid record is kept, and any store is finite, so some batch must get an error. Its
valid records can then succeed only if the client resends them without the invalid one. A mock broker tried the 134 codes -1 and 1 to 133 on an idempotent librdkafka 2.0.2
producer, with 1 invalid record in 100. None made it split the batch: 119 failed all records, 13 left all unacknowledged for 5 s, 1 was fatal, and 1 acknowledged all.
`UnstoredInvalidRecordTest` is the expected failure.

## Lost positions

A review suspected the fallback after two of a position's three nodes have restarted. By reading, it admits a gap only if a
producer sends a batch twice on one connection before an earlier unacknowledged one. The Java producer and librdkafka resend
oldest first, and `ProducerFaultTest` runs both with lost positions. No loss was reproduced, and nothing was changed.
