# Rejected Kafka records

## Problem

One invalid record failed its whole batch, and no client resends the others. With 0.1% invalid records,
confluent-kafka lost 75% of the valid events. The protocol cannot acknowledge part of a batch, so the invalid records need
a store that is as durable as an event.

## Options

These were compared by reasoning.

| option | verdict |
| --- | --- |
| Records of a hidden stream in the partitions. | Expiry is free. But listing needs a history scan, clearing needs markers, a size limit needs a count across seals, and every reader of history must skip them. |
| A field of the cluster metadata. | Each record would make a version that every node writes to disk and every client fetches. |
| A Raft group of its own. | An existing cluster would have to found it, and an empty disk never founds a group. |
| A second state machine in the metadata group's log. | Chosen. It inherits the restart rule, snapshots and moves. |

## Costs

- A snapshot holds the whole store and is encoded on the event loop. That sets the limit of 16 MiB. The log is compacted
  only when it is at least as large as the store, so each stored byte is rewritten a constant number of times.
- A write with an invalid record takes one more commit, and waits while the metadata group has no quorum. Valid batches do not.

## Result

confluent-kafka (librdkafka 2.0.2) sent 100,000 records to three local nodes, 0.1% of them invalid. Each row is one run.

| fault on the producer's node | acknowledged | applied | stored as rejected | longest gap between acknowledgments |
| --- | --- | --- | --- | --- |
| none | 100,000 | 99,900 | 100 | 0.1 s |
| killed | 100,000 | 99,900 | 100 | 0.5 s |
| paused, with `socket.timeout.ms=6000` | 100,000 | 99,900 | 100 | 7.3 s |
