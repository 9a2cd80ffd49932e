# The replicated log is written here

## Problem

Every stage depends on one log with 2,000 partitions, three replicas and fsync, on 2-core nodes that
also fold and serve. It must fail over inside the 2 s budget, survive an empty or old disk, and tell
each replica how old its copy is.

## Options

Measured before this code was written: 60 partitions on three 2-core nodes, loopback, 9,000 events/s
of 100 bytes, one batch a partition every 5 ms, median of three runs.

| option | ack p50 / p99, ms | CPU µs an event | gap in a 3 s pause, ms | old disk, then a second fault |
| --- | --- | --- | --- | --- |
| Kafka 4.2 with fsync | 30-73 / 55-109 | 200-517 | 20,000 by default; 1,200-4,500 tuned (20 s pause) | not tested |
| Ratis 3.2, a group for each partition | 65 / 280 | 562 | 2,137 to over 3,000 | lost 100 of 100 events |
| SOFAJRaft 1.4 on a shared WAL | 13 / 48 | 508 | 930-1,050 | lost 100 of 100 |
| BookKeeper 4.18 | 5.4 / 69 | 175 | no writer election | can lose, by its source |
| Aeron Cluster, one group | 7.0 / 19 | 101 | 1,102-1,292 | checks only term and position |
| MicroRaft 0.7 on a shared WAL | 5.3 / 15 | 90 | 409-671, after a workaround | lost 100 of 100 |
| a floor with no terms or recovery | 4.9 / 8 | 58 | no failover | - |

## Choice

MicroRaft came closest, but it has a failover bug (0 of 20 simulated seeds elected a leader after each
follower had been isolated once) and cannot repair a wiped follower. The restart rule and the watermark
proof both change what a vote and a heartbeat mean, so they cannot be layered on any of these.

The Raft core here has no I/O. All groups of a node share one WAL batch and one frame for each peer in
each flush, so the cost follows the number of peers, not of partitions or events.

## Decisions inside it

- **A group is rewritten whole.** At each compaction, and whenever a group holds an old WAL file back,
  its base and remaining entries are written again in one batch. That replaces a per-entry file index,
  and is also how a stalled partition's tail is copied forward.
- **The WAL is read only at start.** Entries stay in memory until they are sealed into history. Whoever
  falls behind that point, processor or follower, reads history instead.
- **Add before remove.** A replica is replaced through a learner and four voters. Removing first would
  keep every pair a majority and the proof simple, but leaves two voters, where one pause stops the
  partition.
- **The challenge is the clock reading.** Frames already echo the peer's monotonic clock. An incarnation
  that echoes a reading later than the previous adoption is the newer one, so no handshake messages exist.
- **A base is not installed on trust.** Found on paper: A and B commit a record; B is cut off before it
  seals; C takes A's base without the history below it; A loses its disk; C leads and makes B replace
  its log by that base. One lost disk has then lost the record. So a follower first copies whatever
  history fewer than two other replicas have sealed.
