# A recreated stream or an invalid record blocked a Kafka producer

Found by an independent tester (a model).

## A recreated stream

Every batch of an idempotent producer got `NOT_ENOUGH_REPLICAS`, and `problems` was empty. Its position was kept by stream id, so
the new stream expected sequence 0, while the producer continued its numbers.

`SequenceGuard` now keeps the position under a hash of the topic's name. It also advances and reads the one by id, which is
all that nodes of earlier releases know; the later wins. That doubles the sequence requests, which run in parallel. Accepting any first
sequence of a new stream was rejected, since it allows gaps. A batch that is refused twice makes its producer appear in `problems`.
`PipelineChangeTest` shows both.

## An invalid record that cannot be stored: open

Without a metadata leader, a batch with an invalid record times out, and blocks its producer. With a full store, it fails whole.
Nothing that was acknowledged is lost. `UnstoredInvalidRecordTest` has both as expected failures. No fix was built.

- **A full store has no fix.** A produce response has one error code for a batch. Success means that the invalid record is kept,
  and any store is finite. So the node must refuse the batch, or discard an acknowledged record.
- **The missing leader has one, which is a new store.** Partition logs would need a record type that belongs to no entity, and a scan
  to list it. Files on three nodes would need their own repair, and could bring back records that an operator has cleared.

## Lost positions

A review suspected the fallback after two of a position's three nodes have restarted. By reading, it admits a gap only if a
producer sends a batch twice on one connection before an earlier unacknowledged one. The Java producer and librdkafka resend
oldest first, and `ProducerFaultTest` runs both with lost positions. No loss was reproduced, and nothing was changed.
