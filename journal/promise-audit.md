# Promise audit

An independent check of the promises, from what clients sent and received while nodes failed under load. No run lost an
acknowledged event or gave a wrong value. One answer's bound was too low, with a fast producer clock, and one Kafka producer
stalled. See [Misses](#misses).

## Method

Each node had a virtual machine with 2 cores, and the clients one with 4. TLS was on, with 24 partitions. The co-located
cluster had 4 nodes and a spare; the other had 3 replicas, 2 index nodes, and a spare of each kind. The network is a
tunnel that takes about half a core, and the machines' speeds differ, so latencies are high and noisy.

- **Java client:** `freshpipe bench --url`, at 2,100 to 3,600 events a second, with resends and continuous replays at 5x.
- **HTTP, Kafka and backfill:** [`bench/audit`](../bench/audit/README.md), at about 200 events a second through every node.
  It sent late, invalid, altered and restamped events, and promoted a new version about every 10 s.

The benchmark's checker cannot place a `DUPLICATE` or `UNKNOWN` write exactly, and Kafka and backfill give no offsets. The
recorder therefore gives each of a key's 60 events its own bit in a sum, so every answer lists its events, and none is
undecided. A tenth of the values are extreme, such as `-2^63`, `-0.0`, `c-017` and a NUL character, and keys and ids change
form, so that the row and history encodings vary. Another 132 keys (44 in run 10) have 4,000 events each and up to about 3,900
distinct values, which makes partitions large enough for replays to ship checkpoints. `mutate.py` altered a valid record in
38 ways, at least one for each check, and each was detected.

| faults | content |
| --- | --- |
| sequence | One at a time: kill, pause, a clock wrong by +1 h, -1 h and -700 ms, index commits of 3 s, an old, emptied, damaged and full disk, an added node, a kill during the moves, a revoked or dead node with automatic replacement, a drain, three network partitions, and a power loss on one node and on all. |
| overlapping | Drawn on each node independently for 280 s: link cuts, pauses, stalls and kills; on one node also old or damaged disks and wrong clocks. Nodes were added and drained meanwhile. |
| power | A power loss behind a partition; lost, duplicated and reordered packets; then four power losses on all nodes. One came at 100 IOPS, and one 15 s into the previous recovery. |

After each power loss on all nodes in the sequence, and two of the four in the power runs, one node's disk was emptied too. A
write that had been synced on only one replica would then be lost.

## Runs

| run | commit | cluster | workload | faults | Java: events | answers | violations | HTTP and Kafka: events | answers | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 473b08c | co-located | kestrel | sequence | 2,016,000 | 2,709,738 | 0 | 96,599 | 386,227 | 0 |
| 2 | 473b08c | index nodes | declared-sources | sequence | 1,176,000 | 899,528 | 0 | 110,901 | 463,458 | 0 |
| 3 | 4fefcbf | co-located | declared-sources | overlapping | 1,036,000 | 796,589 | 0 | 55,017 | 203,626 | 0 |
| 4 | 4fefcbf | index nodes | kestrel | overlapping | 998,950 | 1,727,446 | 0 | 62,468 | 287,472 | 0 |
| 5 | 3b140cf | co-located | declared-sources | power | 798,037 | 519,982 | 0 | 31,901 | 137,781 | 0 |
| 6 | 3b140cf | index nodes | declared-sources | power | 640,527 | 426,744 | 0 | 42,455 | 191,602 | 0 |
| 7 | d888b16 | co-located | kestrel | sequence | 1,548,000 | 1,975,064 | 0 | 83,816 | 334,614 | 0 |
| 8 | d888b16 | index nodes | declared-sources | sequence | 1,155,000 | 882,339 | **1** | 135,808 | 577,672 | 0 |
| 9 | d888b16 | index nodes | declared-sources | sequence, without partitions and power losses | 735,000 | 601,464 | 0 | 91,533 | 394,743 | 0 |
| 10 | 9ff6b2b | index nodes | declared-sources | the sequence's partitions and power losses | 357,000 | 308,597 | 0 | 41,148 | 174,176 | 0 |

Some clients were still importing when the first four faults came: the Java client in run 7, and the others in runs 8 and 9.
Runs 1 and 2 cover those. In run 2, the recorder missed the network partitions, which run 8 covers.
After run 10, one change moved the client's TLS handshakes to their own thread. On 9ff6b2b and
after that change, the recorder also ran on one machine, co-located, while each node was killed and one emptied, with no violation.
Changes from 03e30e5 on were not audited.

## Promises

Counts are totals of the ten runs, from `bench/audit` unless they say Java.

| promise | result | evidence |
| --- | --- | --- |
| An acknowledged write survives one node's crash, pause, partition, or empty, old, damaged or full disk, and a power loss on all. | held | 427,722 `ACCEPTED` events; 21,162 keys read back through each node. Java: 10,460,514 events; 3,913,990 keys read back. |
| A Kafka acknowledgment is the same promise, with `acks=1` too. | held | 323,924 acknowledgments. |
| An invalid event fails its whole Kafka batch, and none of it is applied. | held | 15,540 records, in batches of 4 with one invalid event. |
| A Kafka producer leaves a failed node. | **miss 1**, fixed | In runs 7 and 8, with one faulty node, the longest gap was 10.6 s at a request timeout of 6 s. |
| A backfill's rows count in every `READY` version when it returns. | held | 295 completed imports of 150 new rows, with resends. |
| The bound is true. | held | 2,991,687 answers, of which 3,478 lacked an acknowledged event within their bound. Java: 10,847,491. |
| With declared sources, the bound covers `event_time`. | **miss 2** | Java: 2,441,695 answers, with one node's clock fast and slow. |
| An answer over the budget or the read's limit is never `FRESH`; `STALE` needs `mark`; `REFUSED` has no features. | held | 50,226 `STALE` and 54,435 `REFUSED` results. |
| A key has one order across streams and versions, which follows acknowledgments, batches and an idempotent producer. An answer is the prefix up to its `offset`. | held | The same 2,991,687 answers, each against every known offset of its key. |
| A client's offset for a key never decreases, on failover, `promote` or `STALE`. | held | 1,857,597 answers, over 667 promotions. Java: every answer. |
| `latest` includes every earlier acknowledgment, and is monotonic on any node. | held | 789,856 answers. |
| A token makes reads include its writes, and stays under 2 KiB. | held | 1,067,509 answers with a token. No token had to omit a partition. |
| A resend counts once, live, by backfill or restamped, across restarts; the stored copy wins. | held | 50,370 `DUPLICATE` results; 4,544,643 counts against their sets. |
| A `READY` version equals a recomputation; replay and backfill never overwrite a newer live value; `first`, `last` and `last_n` have the stated order. | held | 4,544,643 sets of 18 features, with ties and extreme values. Java: 3,087,499 answers against the oracle, and 112,599 undecided. |
| `count_distinct` is exact up to 256 values, and then within 3%. | held | 159,663 answers for the large keys, with 255, 256 and 257 values among them. |
| Replays and backfills never cause a live write to be refused. | held | Java: no write was refused in runs 1 to 3 and 7 to 10. Runs 4 to 6 refused 50, 6,963 and 3,473, while overlapping restarts or repeated power losses outlasted the 30 s timeout. |
| An unread version fails before a live write is refused. | held | The `memory-growth` drill on 9ff6b2b, on one machine: 1,350,000 events, and none refused. |
| Windows follow the formula, and `source_time` is between send and acknowledgment, even with one wrong clock. | held | 4,544,643 values of a 3 s window; 427,722 times, within 250 ms. |
| An invalid event is `REJECTED` and never applied, and its batch is unaffected. `UNKNOWN` comes only after 5 s. | held | 4,284 and 1,416 results. |
| The top-level status and bound are the worst, with 503 for a refusal; a read gets the version that it names. | held; see miss 3 | 821,925 responses. |
| Index nodes give the same guarantees. | held | Runs 2, 4, 6 and 8 to 10. |
| Nodes can be added, drained and replaced under load. | held | Runs 1 to 4 and 7 to 9 ended with every key read back through each remaining node. |
| A token without the role is refused, and its events are never applied. | held | 1,816 HTTP requests, 1,848 Kafka records, and backfills through the Java client. |
| A revoked node is refused within 2 s. | held | In runs 1 and 7, its last acknowledged write was sent at most 0.2 s after the revocation, and its last `FRESH` read 2.4 s after. |

Not checked here: two nodes losing data, retention and the windowless `last` beyond it, `stddev` of extreme values, tokens that
omit partitions, a suspended machine, a failed fsync, `recover --trust-disk`, rotating the authority, the Python client, Kafka
clients other than Java's, CSV and Parquet, the input limits, and every figure for speed. The
[drills](../docs/guarantees.md#drills) and the test suite have most of those.

## Misses

1. **A Kafka producer stalled (run 1, fixed).** It was connected to the revoked node, which reached no peer and so always
   named the same other node as leader. Once that node was drained and stopped, the producer got no acknowledgment until the
   revoked node was stopped, over 4 minutes later. Such a node now names a random one. `MetadataHandlerTest` has the case. In run 7,
   the same faults cost 5.8 s.
2. **A declared source's age was too low once (run 8, a documented limit).** One answer of 508,952 lacked an event that its
   bound covered by 18 ms, against the checker's tolerance of 10 ms. The nodes' logs showed that the generator's clock was 22,
   26 and 38 ms ahead of three of the five nodes, and so about 22 ms ahead of their median. A fast producer clock understates
   the age by its error. With all clocks set to within 1 ms and the same tolerance, runs 9 and 10 had no violation in 499,533
   answers. At a rate of one in 500,000, that alone would prove little; the measured offsets are the evidence.
3. **An isolated node answers 404 for a version that was created since (open).** The revoked node's catalog was old, and runs 1
   and 7 had 292 and 393 such answers. No features are returned, but a 503 would tell a client to try another node.
4. **One write took over 1 s with one faulty node (run 9, open).** The longest was 1.57 s, when a replica was killed while
   partitions moved to a new node. The cause was not isolated.

An earlier audit, with five co-located nodes and 100 partitions, had 10.7 million answers and found these:

- One decision read a key twice and got a lower offset the second time, because a retry had replaced only the first answer.
  `ReadPathTest` has the case.
- Cluster time is a median of samples that are old by their transit, so a declared source's age was low by up to that delay. The
  simulator judged by cluster time, and could not see it. The age now uses the median of upper limits.
- Writes took 1.0 to 1.6 s with one faulty node, and replays ran at 0.85 times the live rate across the sequence. See
  [one-node failure](one-node-failure.md). In runs 7 and 8, the slowest view averaged 4.6 and 4.2 times.

## Availability

These are the Java client's figures in runs 7 and 8. A phase includes the recovery.

| phase | co-located: not fresh in 50 ms | longest ack, ms | index nodes: not fresh in 50 ms | longest ack, ms |
| --- | --- | --- | --- | --- |
| an index node killed, paused, slowed or with a wrong clock | | | 0 of 40,950 | 191 |
| old disk | 643 of 7,416 | 320 | 252 of 12,852 | 458 |
| a replica paused | | | 3 of 9,198 | 620 |
| emptied disk | 135 of 21,600 | 457 | 0 of 15,750 | 583 |
| damaged files | 0 of 27,864 | 482 | 0 of 15,750 | 499 |
| emptied index node | | | 0 of 10,458 | 305 |
| full disk | 0 of 25,056 | 91 | 0 of 19,971 | 266 |
| a node added, and a kill during the moves | 0 of 33,624 | 584 | 0 of 20,223 | 536 |
| a replica's clock wrong | | | 2 of 12,096 | 315 |
| revoked or dead, and replaced | 12 of 38,520 | 625 | 0 of 31,500 | 256 |
| drain | 0 of 35,208 | 380 | 0 of 25,137 | 593 |
| three network partitions | 0 of 37,440 | 558 | 0 of 32,760 | 555 |
| power loss on one node | 0 of 23,760 | 481 | 0 of 20,790 | 479 |
| power loss on all, and one disk emptied | 17,486 of 38,592 | 23,156 | 11,265 of 33,768 | 13,543 |
| none | 0 of 24,120 | 142 | 0 of 40,005 | 103 |

The old disk coincided with the benchmark's warm-up in run 7, and with the start of the recorder's JVMs on the same machine in run
8. No HTTP read through another node was stale then. In run 1, the old and the emptied disk cost 3 decisions, and in run 2 none.

## Review of the code

The changes from fb65eb3 to 23db87e to the log, partitions, replay, history, rows, disk, network and client were read for wrong answers,
lost data, unbounded queues and unversioned formats, and none was found. No logic was written twice.

| finding | state |
| --- | --- |
| The event loop took `ReplayJob`'s lock, which a `SCHED_IDLE` worker can hold while it is descheduled. | Fixed. |
| Such a worker also shares `LookupCache`'s lock with live lookups, and `DiskFileStore`'s with sealing. | Found by reading; no stall was measured. |
| The client ran TLS handshakes on the application's common pool. | Fixed. |
| The id pacer assumes that an id is kept for 126 s, but an event dated 5 minutes ahead keeps it for 425 s. | Open, and found by reading. Writes would then stop at the memory limit instead of slowing. |

## Changed tests

No fault test's limits, timing or seed were eased between fb65eb3 and 473b08c. These earlier changes were judged too:

| change | verdict |
| --- | --- |
| `DuckDbComparisonTest` accepts our error if DuckDB fails on a subexpression alone. | **Too lax.** It would also accept an error in an operand that `OR`, `if` or `coalesce` must skip, and no other test covered those. It applied to 7 of 9,000 rows. |
| It skips rows where DuckDB fails. | **Too lax.** It skipped any expression that contains `AND`, `OR`, `IN` or `CASE`, wherever the error was, and up to 20% of the rows could be skipped. It hid a difference in 6 of 9,000 rows, all legitimate. Both exemptions are now narrower and capped at 0.5% together, and 15 new cases check the documented order in both directions. |
| The membership drill's balance limit went from 3 replicas to 10% (49f66a9). | **Looser, and right.** The planner's tolerance predates it, and both give 40 to 50 for a mean of 45. The limit on leaders is unchanged. The same commit shortens the load from 300 s to 220 s, which loses nothing, since the drill fails unless the load outlasts the faults. |
| The simulator's row ballast is off-heap. | **As strict as before.** With followers made to stop at the leaders' threshold, 10 of 11 seeds fail. With the ballast at 97% of the heap share instead, all 11 pass. Before and after the change, the scenario passed with no limit on live writes at all; it now checks that none is admitted, and 11 of 11 seeds fail without the limit. |
