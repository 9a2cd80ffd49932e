# Promise audit

An independent check of the promises, from what clients sent and received while nodes failed under load. In five runs with 9.7
million answers, no acknowledged event was lost, and no bound or value was wrong. Availability missed its targets: see
[Misses](#misses). The last run was on 3395fc9. A later benchmark run on that commit did report
[wrong values](against-first-release.md#checker-violations).

## Method

Each of five nodes had a virtual machine with 2 cores, and the clients one with 8. TLS was on, with 24 partitions.
`memory_limit` was 64 MiB, the minimum, so that merges, evictions and reads from disk were frequent. The network is a tunnel that
uses the nodes' cores, and the machines' speeds differ, so latencies are high and noisy.

- **Java client:** `freshpipe bench --url --load-factor 0.3`, which is 3,600 events and 720 decisions a second (900 and 270 in run 3),
  with resends and continuous replays.
- **HTTP, Kafka and backfill:** [`bench/audit`](../bench/audit/README.md), through every node, with late, invalid, altered,
  restamped and truncated events.

The benchmark's checker cannot order a `DUPLICATE` or `UNKNOWN` write exactly, and Kafka and backfill give no offsets. The
recorder therefore gives each of a key's 60 events its own bit in a sum, so every answer lists its events. Each version redefines one
of three copies of that sum, so an answer compares reused and rebuilt feature groups. A tenth of the values are extreme. Another
stream has a 20 s retention, and gains two fields and two features with each version. `mutate.py` altered a valid record in 47
ways, and each was detected.

| faults | content |
| --- | --- |
| sequence | The 17 phases under [Availability](#availability), on four nodes and a spare. |
| overlapping | Drawn on each node independently for 200 to 220 s: link cuts, pauses, stalls, kills, and damaged or deleted bases; on one node also old and empty disks. |

## Runs

| run | commit | workload | faults | Java: events | answers | HTTP and Kafka: acknowledgments | answers | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ccb0aa1 | kestrel | sequence, with shorter gaps | 1,813,982 | 2,418,529 | 72,122 | 257,881 | 0, but see miss 5 |
| 2 | 463f78e | wide | overlapping, and an added node | 1,018,101 | 921,044 | 31,113 | 146,466 | 0 |
| 3 | 7085f72 | declared-sources, on 2 index nodes | overlapping, one-way partitions, a power loss on all | 288,189 | 314,028 | 54,501 | 211,429 | 0 |
| 4 | a23a557 | kestrel | sequence | 1,880,133 | 2,481,692 | 72,415 | 231,167 | 0 |
| 5 | 3395fc9 | kestrel | sequence, and 7 replay pauses of 25 s | 1,892,395 | 2,473,506 | 72,796 | 243,399 | 0 |

## Promises

Counts are from run 5 and `bench/audit`, unless they say otherwise. Every run had every check, except the last two.

| promise | result | evidence |
| --- | --- | --- |
| An acknowledged write survives a crash, pause, partition, old or empty disk, and a power loss on all nodes. | held | 27,819 `ACCEPTED` events, read back through each node. Java: 1,249,994 keys read back. |
| That also holds beside a removed voter, and during a replacement. | held | The same events. No `recover` command was needed. |
| A Kafka acknowledgment is the same promise, with `acks=1` too. An idempotent producer keeps its order. | held | 44,977 acknowledgments. |
| An invalid Kafka record is stored and never applied, and the rest of its batch is applied. | held | 438 records, all listed after the last power loss. |
| The bound is true. | held | 195,395 answers, of which 137 lacked an acknowledged event within their bound. Java: 2,473,506. |
| An answer over the limit is never `FRESH`; `STALE` needs `mark`; `REFUSED` has no features. | held | 13,841 `STALE` and 14,596 `REFUSED` results. |
| A key has one order, which follows acknowledgments and batches, late events included. An answer is the prefix up to its `offset`. | held | 195,395 answers; 4,521 events followed another of their key in a batch. |
| A client's offset never decreases. `latest` includes every earlier acknowledgment, and a token its writes. | held | 117,620, 42,506 and 75,102 answers, over 67 promotions. Java: every answer's offset. |
| A resend counts once, live, by backfill, restamped or truncated to seconds. Exactly the altered ones are conflicts. | held | 2,993 `DUPLICATE` results, and 1,727 altered backfill rows. |
| A `READY` version equals a recomputation; replay and backfill overwrite no newer value; `first`, `last` and `last_n` have the stated order. | held | 306,823 sets of features. Java: 205,421 answers against the oracle, and 94,692 undecided. |
| Reused features equal rebuilt ones, at one offset. | held | 297,295 comparisons of four sums. |
| An event sent after `apply` keeps the new fields. Replicas agree, and a windowless `last` outlives retention. | held | 27 schema changes; 38,474 answers, 25,477 of them past retention. |
| Rows beyond `memory_limit` fail no version. | held | Each node ended with 68 MiB of bases, and over 80,000 reads from disk since its last start. |
| Replays and backfills never cause a live write to be refused. | no counterexample | With at most one faulty node, every Java write was acknowledged. 15,259 timed out in the outages of miss 1. There was no run without replays to compare. |
| An invalid event is `REJECTED` alone. `UNKNOWN` comes only after 5 s, with status 503. | held; see miss 4 | 256 and 302 results. |
| A token without the role is refused, and its events are never applied. | held | 322 HTTP requests and 268 Kafka records. |
| With declared sources, the bound covers `event_time`. | held | Run 3, Java: 145,981 answers. |
| Index nodes give the same guarantees. | held | Run 3. |

Not checked: wrong clocks, full disks, damaged WALs or segments, a failed fsync, a suspended machine, revocation, automatic replacement
after its delay, `recover`, upgrades and restores, new fields through Kafka or the Java client, HTTP and Kafka declared sources, a full
rejected store, oversized rows, `incomplete_features`, `nulls: keep`, day-35 data, and other clients and file formats. The
[drills](../docs/guarantees.md#drills) and the test suite have most of those.

## Availability

A phase includes the recovery. HTTP figures leave out requests to the faulty node. A Java write times out after 30 s.

| phase | run 5: not fresh in 50 ms | longest read, ms | longest ack, ms | over HTTP | run 4: not fresh | longest ack, ms |
| --- | --- | --- | --- | --- | --- | --- |
| a pause of 1 s | 2 of 7,210 | 51 | 574 | 557 | 75 | 812 |
| a pause of 4 s | 100 of 8,759 | 113 | 643 | 540 | 0 | 649 |
| a pause of 14 s | 4 of 16,516 | 63 | 533 | 534 | 34 | 509 |
| cut off from its peers for 25 s | 117 of 23,713 | 104 | 810 | 754 | 131 | 560 |
| index commits of 3 s | 15 of 8,614 | 70 | 272 | 212 | 7 | 456 |
| killed | 2 of 7,295 | 56 | 468 | 434 | 3 | 760 |
| a restart beside the dead node | 6,935 of 19,524 | 279 | 14,715 | `UNKNOWN` | 6,884 | 12,187 |
| an old disk beside it | 19,153 of 34,596 | 1,005 | timeout | `UNKNOWN` | 13,250 | 21,821 |
| an empty disk beside it | 19,202 of 32,555 | 570 | timeout | `UNKNOWN` | 24,128 | timeout |
| the dead node returns | 410 of 21,453 | 173 | 1,004 | 783 | 47 | 2,034 |
| it is killed and drained, and the spare joins and is killed once | 1,100 of 28,939 | 164 | 1,236 | 2,122 | 2,453 | 5,197 |
| an empty disk, during the drain in run 5 and 4 s after it in run 4 | 1,212 of 28,980 | 200 | 1,071 | 922 | 1,715 | 1,113 |
| a node cannot send for 8 s | 34 of 12,864 | 68 | 607 | 583 | 69 | 847 |
| a node cannot receive for 13 s | 103 of 15,666 | 93 | 840 | 636 | 111 | 781 |
| one link cut one way for 13 s | 9 of 17,910 | 62 | 485 | `UNKNOWN` | 88 | 498 |
| power loss on one node | 230 of 25,419 | 103 | 743 | 474 | 137 | 861 |
| power loss on all, and one disk emptied | 35,312 of 44,499 | 1,021 | timeout | `UNKNOWN` | 32,055 | 29,375 |

## Misses

1. **Outages with two or more faulty nodes are long.** Beside a dead node, a restart stopped the shared partitions for 12 to 14 s,
   an old disk for 22 to 30 s, and an empty one for 33 to 43 s. After the power loss on all nodes, the decisions that were not fresh
   amount to 37, 45 and 49 s of load in runs 1, 4 and 5, against 24 s in the audit of 0.1.0. The data and `memory_limit` differ, and
   the cause was not isolated. In run 2, restarted nodes had almost no idle CPU, and compiler threads took 0.4 to 0.7 of a core.
2. **With one faulty node, 616 of 143,966 decisions took over 50 ms** (655 of 144,049 in run 4). No bound exceeded 870 ms. There was
   no phase without faults, so the share that the small `memory_limit` causes is unknown.
3. **Writes took over 1 s while a node returned, was replaced or was emptied:** up to 1.2 s in run 5, and 5.2 s in run 4.
4. **One cut link blocks some HTTP writes.** A node forwards only to a partition's leader, so writes through either end of the link were
   `UNKNOWN` although every partition had a quorum. The guarantees now state this.
5. **The manual was wrong about a new feature's oldest event (corrected).** It excluded events that had expired at `apply`, and a check
   of that failed 3,082 times in run 1. The minimum is the retention horizon, which lagged by 1.3 to 5.0 s. The values were the keys' true
   last ones, and replicas agreed. The check now requires every unexpired event, and one minimum time for all keys.
6. **Replays averaged 2.3 to 4.1 times the live rate,** outages and pauses included, so `bench` reports no run as valid.

## Changed tests

The edits to existing drills, fault tests and this checker from 42ce57c to 3395fc9:

| change | verdict |
| --- | --- |
| bfbb30d adapts the checker to the new input and ordering rules. | **Looser in three ways, all fixed.** It skipped the order of ties for any event under 150 ms old, ignored whether an acknowledged invalid record was stored, and accepted any result of the import with conflicts. |
| `OverloadTest` lost its case for a full id table. | **Looser, and restored.** No other test reached that limit. |
| Cases in which row memory refuses writes or fails versions are gone, and so is the `memory-growth` drill. | Right: that behavior is gone, and the replacements require the opposite at a smaller limit. |
| `FaultIntegrationTest` pauses one node before it kills both. | As strict. It prevents the voter's removal, so the same blocked state is tested. |
| The membership drill waits 600 s. | As strict. It follows the new default, and also checks that nothing moves early. |
| The simulator's rule that kept voters store each membership follows the voters, within a leader's term. | Adapted to voter removal. Its mutation is still listed, but was not run here. |
| `SimulationTest` has no pinned seeds. | No loss, since new faults change every seed's schedule. |
| `HedgeBudgetTest` uses distinct keys (1fd8d22). | As strict. No assertion changed. |
| `HistoryLookupTest` allows 5 reads a lookup instead of 4. | Looser by the new column of source times. |
| `BenchCommandTest` accepts Poisson counts. | Every due event must still be acknowledged. The range for decisions no longer shows that each was counted. |

## Earlier audits

The audit of 0.1.0 (473b08c to 9ff6b2b) had ten runs and 14 million answers, and included wrong clocks, full and damaged disks, and
revocation. Run numbers in this section are its own.

1. **A Kafka producer stalled (run 1, fixed).** It was connected to the revoked node, which reached no peer and so always
   named the same other node as leader. Once that node was drained and stopped, the producer got no acknowledgment until the
   revoked node was stopped, over 4 minutes later. Such a node now names a random one. `MetadataHandlerTest` has the case. In run 7,
   the same faults cost 5.8 s.
2. **A declared source's age was too low once (run 8, a documented limit).** One answer of 508,952 lacked an event that its
   bound covered by 18 ms, against the checker's tolerance of 10 ms. The nodes' logs showed that the generator's clock was 22,
   26 and 38 ms ahead of three of the five nodes, and so about 22 ms ahead of their median. A fast producer clock understates
   the age by its error. With all clocks set to within 1 ms and the same tolerance, runs 9 and 10 had no violation in 499,533
   answers. At a rate of one in 500,000, that alone would prove little; the measured offsets are the evidence.
3. **An isolated node answers 404 for a version that was created since (changed after 0.1.0).** The revoked node's catalog was old, and runs 1
   and 7 had 292 and 393 such answers. No features are returned, but a 503 would tell a client to try another node.
4. **One write took over 1 s with one faulty node (run 9).** The longest was 1.57 s, when a replica was killed while
   partitions moved to a new node. The cause was not isolated.

An earlier audit, with five co-located nodes and 100 partitions, had 10.7 million answers and found these:

- One decision read a key twice and got a lower offset the second time, because a retry had replaced only the first answer.
  `ReadPathTest` has the case.
- Cluster time is a median of samples that are old by their transit, so a declared source's age was low by up to that delay. The
  simulator judged by cluster time, and could not see it. The age now uses the median of upper limits.
- Writes took 1.0 to 1.6 s with one faulty node, and replays ran at 0.85 times the live rate across the sequence. See
  [one-node failure](one-node-failure.md). In runs 7 and 8, the slowest view averaged 4.6 and 4.2 times.

The changes from fb65eb3 to 23db87e to the log, partitions, replay, history, rows, disk, network and client were read for wrong answers,
lost data, unbounded queues and unversioned formats, and none was found. No logic was written twice.

| finding | state |
| --- | --- |
| The event loop took `ReplayJob`'s lock, which a `SCHED_IDLE` worker can hold while it is descheduled. | Fixed. |
| Such a worker also shares `LookupCache`'s lock with live lookups, and `DiskFileStore`'s with sealing. | Found by reading; no stall was measured. |
| The client ran TLS handshakes on the application's common pool. | Fixed. |
| The id pacer assumes that an id is kept for 126 s, but an event dated 5 minutes ahead keeps it for 425 s. | Fixed after 0.1.0. |

No fault test's limits, timing or seed were eased between fb65eb3 and 473b08c. These earlier changes were judged too:

| change | verdict |
| --- | --- |
| `DuckDbComparisonTest` accepts our error if DuckDB fails on a subexpression alone. | **Too lax.** It would also accept an error in an operand that `OR`, `if` or `coalesce` must skip, and no other test covered those. It applied to 7 of 9,000 rows. |
| It skips rows where DuckDB fails. | **Too lax.** It skipped any expression that contains `AND`, `OR`, `IN` or `CASE`, wherever the error was, and up to 20% of the rows could be skipped. It hid a difference in 6 of 9,000 rows, all legitimate. Both exemptions are now narrower and capped at 0.5% together, and 15 new cases check the documented order in both directions. |
| The membership drill's balance limit went from 3 replicas to 10% (49f66a9). | **Looser, and right.** The planner's tolerance predates it, and both give 40 to 50 for a mean of 45. The limit on leaders is unchanged. The same commit shortens the load from 300 s to 220 s, which loses nothing, since the drill fails unless the load outlasts the faults. |
| The simulator's row ballast is off-heap. | **As strict as before.** With followers made to stop at the leaders' threshold, 10 of 11 seeds fail. With the ballast at 97% of the heap share instead, all 11 pass. Before and after the change, the scenario passed with no limit on live writes at all; it now checks that none is admitted, and 11 of 11 seeds fail without the limit. |
