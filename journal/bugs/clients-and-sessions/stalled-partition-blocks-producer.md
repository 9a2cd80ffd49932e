# A stalled partition or a slow link delays a producer

Found by independent testers (models).

**Java, fixed.** A partition gets no more records once it has been stalled for 2 s, but a burst could fill the whole buffer
before that. A write that finds the buffer full, and has a partition with no backlog, now makes the client evict the stalled
partitions' newest records until half of the buffer is free. Those events are `UNKNOWN`, which is the cost. Test:
`FreshpipeClientTest.burstToAStalledPartitionBlocksNoOtherKey`.

**Kafka, no fix is possible.** A later batch of an idempotent producer can succeed only after the stalled one has left its queue. That takes one of two answers:

- **Success** would give wrong answers, wherever the record is kept. The node cannot tell two paused replicas from two that are cut off with a reader. Those two are a
  majority, which serves `FRESH` answers without the acknowledged event.
- **A permanent error** after the 5 s timeout was built, and passed the tester's case. But a stall of 12 s then made the producer drop 540 of 1,200 valid events,
  where it otherwise delivers all. It was discarded.

Several topic partitions would not separate the keys: the producer chooses among them, and an event has several keys. `StalledKeyTest` is expected to fail.

A running producer is also blocked by a stall of the one partition whose nodes hold its sequences.

**A slow link** has [its own fix](../consensus-and-membership/slow-leader-link-delays-writes.md).
