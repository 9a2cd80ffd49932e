# A stalled partition or a slow link delays a producer

Found by independent testers (models).

**Java, fixed.** A partition gets no more records once it has been stalled for 2 s, but a burst could fill the whole buffer
before that. A write that finds the buffer full, and has a partition with no backlog, now makes the client evict the stalled
partitions' newest records until half of the buffer is free. Those events are `UNKNOWN`, which is the cost. Test:
`FreshpipeClientTest.burstToAStalledPartitionBlocksNoOtherKey`.

**Kafka, open.** A producer's batches are acknowledged in order, and it keeps at most five in flight. A later key's record can therefore
be acknowledged only if the stalled record is first stored somewhere else, on a majority. No such store exists. `StalledKeyTest` is expected to fail.

**A slow link** has [its own fix](bug-slow-leader-link-delays-writes.md).
