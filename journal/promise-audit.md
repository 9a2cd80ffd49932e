# Promise audit

An independent check of the promises, from what clients sent and received while nodes failed under load. In five runs with 8.6
million answers, no acknowledged event was lost, and no bound or value was wrong. Availability missed its targets: see
[Misses](#misses). The last run was on a509697. The previous audit had no slow links, and so missed an ordering defect that is now
[fixed](cluster-time.md). This one delays every link by 200 ms.

## Method

In runs 1, 2 and 5, each of five nodes had a virtual machine with 2 cores, and the clients one with 8. TLS was on, with 30 partitions.
`memory_limit` was 64 MiB, the minimum. The network is a tunnel that uses the nodes' cores, and the machines' speeds differ, so
latencies are high and noisy. Runs 3 and 4 had three nodes with TLS on one machine.

- **Java client:** `freshpipe bench --url --load-factor 0.25 --backfill-rate 0.2` with `kestrel.yaml`, which is 3,750 events and 750
  decisions a second, with resends. Runs 1 and 5 had its continuous replays.
- **HTTP, Kafka and backfill:** [`bench/audit`](../bench/audit/README.md), through every node, with late, invalid, altered,
  restamped and truncated events, and with replays, promotions and drops of its own views.

The benchmark's checker cannot order a `DUPLICATE` or `UNKNOWN` write exactly, and Kafka and backfill give no offsets. The
recorder therefore gives each of a key's 60 events its own bit in a sum, so every answer lists its events. Each version redefines one
of three copies of that sum, so an answer compares reused and rebuilt feature groups. A tenth of the values are extreme. Another
stream has a 20 s retention. It gains two fields and two features with each version, and each drop makes its view due for a
regrouping. `mutate.py` altered a valid record in 48 ways, and each was detected.

## Runs

| run | commit | faults | Java: events | answers | HTTP and Kafka: acknowledgments | answers | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | c0f87fd | The 20 under [Availability](#availability). | 2,139,970 | 2,935,685 | 106,674 | 438,773 | 0 |
| 2 | c0f87fd | Drawn independently on four nodes for 150 s: 37 pauses and 6 kills, and on one node 2 old and 2 empty disks. | 750,267 | 1,478,395 | 35,843 | 139,329 | 0 |
| 3 | a509697 | `declared-sources.yaml` with 2 index nodes: each stage slowed, a pause, an isolation, a killed index node and an empty disk. | 99,038 | 150,408 | | | 0 |
| 4 | a509697 | 6 kills in turn, beside 10 regroupings. | | | 24,761 | 81,442 | 0 |
| 5 | a509697 | As in run 1. | 2,135,779 | 2,935,153 | 107,478 | 420,667 | 0 |

Run 2's fifth node was meant to restart with a wrong clock. Its schedule was timed by that clock, and so ended at once.

## Promises

Counts are from run 5 and `bench/audit`, unless they say otherwise.

| promise | result | evidence |
| --- | --- | --- |
| An acknowledged write survives a crash, pause, partition, a full, old or empty disk, and a power loss on all nodes. That also holds beside a removed voter. | held | 45,559 `ACCEPTED` events, read back through each node. Java: 1,498,432 keys read back. No `recover` command was needed. |
| A Kafka acknowledgment is the same promise, with `acks=1` too. An idempotent producer keeps its order. | held | 55,972 acknowledgments. |
| An invalid Kafka record is stored and never applied, and the rest of its batch is applied. | held | 630 records. |
| The bound is true. | held | 344,461 answers, of which 101 lacked an acknowledged event within their bound. Java: 2,935,153. |
| An answer over the limit is never `FRESH`; `STALE` needs `mark`; `REFUSED` has no features. | held | 13,856 `STALE` and 13,018 `REFUSED` results. |
| A key has one order, which follows acknowledgments and batches, late events included. An answer is the prefix up to its `offset`. | held | 344,461 answers; 7,897 events followed another of their key in a batch. |
| A client's offset never decreases. `latest` includes every earlier acknowledgment and `latest` answer, and a token its writes. | held | 207,722, 83,798 and 123,905 answers, over 85 promotions and 83 drops. Java: every answer's offset. |
| A resend counts once, live, by backfill, restamped or truncated to seconds. Exactly the altered ones are conflicts. | held | 5,947 `DUPLICATE` results, and 2,141 altered backfill rows. |
| A `READY` version equals a recomputation; replay and backfill overwrite no newer value; `first`, `last` and `last_n` have the stated order. | held | 541,653 sets of features. Java: 317,342 answers against the oracle, and 2,560 undecided. |
| Reused and regrouped features equal rebuilt ones, at one offset. | held | 583,908 comparisons. Runs 1, 2, 4 and 5 had 2, 5, 10 and 1 regroupings. |
| An event sent after `apply` keeps the new fields. Replicas agree, and a windowless `last` outlives retention. | held | 35 schema changes; 59,230 answers, 35,709 of them past retention. |
| One wrong clock or slow links shift no source time or window. | held | 45,559 source times, each within 250 ms of its request. |
| Replays and backfills never cause a live write to be refused. | held | Every Java write of every run was acknowledged within its 30 s. HTTP writes through a healthy node were `UNKNOWN` only with two or more nodes down (runs 1 and 5). |
| An invalid event is `REJECTED` alone. `UNKNOWN` comes only after 5 s, with status 503. | held | 445 and 96 results. |
| A token without the role is refused, and its events are never applied. | held | 433 HTTP requests and 280 Kafka records. |
| With declared sources, the bound covers `event_time`. Index nodes give the same guarantees. | held | Run 3, Java, on one clock: 63,794 answers. |

Not checked: damaged files, a failed fsync, a restart with a wrong clock, a suspended machine, packet loss, drains and added nodes,
revocation, `recover`, upgrades and restores, new fields through Kafka or the Java client, HTTP and Kafka declared sources, oversized
rows, day-35 data, 2,000 partitions, and other clients and file formats. Nothing shows that a replay had enough segments to use
partial aggregates, or that the full disk stalled the WAL, which reuses its files. The [drills](../docs/development/drills.md) and the test suite
have most of those.

## Availability

A phase includes the recovery. HTTP figures leave out requests to the faulty node.

| phase | run 5: not fresh in 50 ms | highest bound, ms | longest ack, ms | over HTTP | run 1: not fresh | longest ack, ms |
| --- | --- | --- | --- | --- | --- | --- |
| no fault | 117 of 37,953 | 262 | 408 | 358 | 41 of 19,801 | 291 |
| cut off from its peers for 14 s | 73 of 16,259 | 466 | 548 | 337 | 40 | 577 |
| cannot send for 8 s | 20 of 12,215 | 475 | 529 | 428 | 1 | 543 |
| cannot receive from its peers for 8 s | 11 of 11,971 | 533 | 590 | 587 | 40 | 722 |
| delayed by 200 ms for 14 s | 0 of 10,592 | 396 | 892 | 861 | 10 | 928 |
| all delayed by 200 ms for 22 s, to clients too | 16,753 of 22,924 | 4,115 | 4,859 | 4,159 | 16,749 | 5,132 |
| power loss on one node | 105 of 22,496 | 492 | 809 | 667 | 27 | 546 |
| power loss on all | 15,912 of 51,413 | 10,184 | 20,701 | `UNKNOWN` | 17,251 | 22,062 |
| a pause of 1 s | 38 of 3,795 | 650 | 948 | 692 | 12 | 730 |
| a pause of 4 s | 47 of 7,421 | 697 | 934 | 832 | 6 | 646 |
| a pause of 14 s | 81 of 17,971 | 630 | 722 | 482 | 50 | 754 |
| a clock 1 h ahead for 14 s | 26 of 10,457 | 388 | 771 | 412 | 24 | 687 |
| that clock 1 h behind for 14 s | 31 of 15,648 | 344 | 361 | 336 | 55 | 848 |
| a full disk for 30 s | 133 of 33,903 | 542 | 811 | 680 | 26 | 1,263 |
| killed | 0 of 5,157 | 525 | 580 | 533 | 12 | 612 |
| a restart beside the dead node | 2,458 of 22,398 | 8,972 | 9,222 | `UNKNOWN` | 3,046 | 11,515 |
| an old disk beside it | 7,379 of 26,547 | 14,713 | 15,230 | `UNKNOWN` | 8,013 | 16,465 |
| an empty disk beside it | 4,400 of 30,234 | 9,861 | 10,003 | `UNKNOWN` | 7,362 | 14,372 |
| the dead node returns | 45 of 22,356 | 310 | 395 | 418 | 33 | 703 |
| an old disk, 30 s later | 108 of 17,238 | 1,189 | 1,492 | 1,461 | 1,136 | 4,097 |
| that disk emptied, 23 s later | 122 of 28,452 | 1,397 | 1,717 | 1,496 | 121 of 46,190 | 1,230 |

## Misses

1. **With one faulty node, 565 of 167,885 decisions took over 50 ms,** in the 12 such phases up to the kill. That is 0.34%, against
   0.31% with no fault, so the load causes most of it. No bound exceeded 697 ms there.
2. **Writes took over 1 s with one faulty node:** 1.2 to 4.1 s with an old or empty disk, and once 1.3 s with a full one. In the
   4.1 s case, bounds reached 3.9 s. The node that had returned 30 s earlier still had event loop stalls of 100 to 150 ms several
   times a second, and the elections that needed its vote took up to three terms. The other cases' cause was not isolated.
3. **Two faulty nodes stop their shared partitions for 9 to 16 s,** and a power loss on all nodes stops writes for 21 to 22 s.
4. **With 200 ms of delay on every node, bounds reached 4.1 s and writes 5.1 s.** About 2% of the HTTP `session` reads and 7% of the
   `latest` ones were not fresh. The cause was not isolated.
5. **The slowest view's replays averaged 2.7 and 2.8 times the live rate,** outages included, and 4.2 in run 3. So `bench` reports
   no run with replays as valid.

## Code review

These changes from f04337c to c0f87fd were read for wrong answers and lost data, and none was found: the commit poll of `latest`
reads, on-demand stages, reads that overtake frames, a pair's leader and its emptied voter, the loading of id tables, the client's
deferred keys, regrouping, cluster time, and the fold and combiners of dense replay. The reading left out `StreamProjector`, where the
simulator then found an exception (fixed in a509697). Row warming is postponed only while a recovery task runs, so a partition that
waits for history indefinitely does not prevent it.

## Changed tests

The edits to existing tests and drills from f04337c to c0f87fd. No fault test's limit or seed was eased.

| change | verdict |
| --- | --- |
| The cold-start case of `AdmissionControllerTest` has 10 ms of lateness instead of 4, with the same limits. | **Looser, by a change of policy.** At 4 ms the expected rate is now 0.7 to 0.8 instead of 0.2 to 0.4, so replay may make the event loop about 3 ms late instead of 1.2. |
| Its case for an oversubscribed node uses CPU load instead of run queue wait. | The limits for a full CPU are unchanged. No case has run queue wait beside a low CPU load, since that signal is gone. |
| Its headroom case expects rates that are 0.03 higher. | Looser by the new cutoff of 85%. The tolerance is unchanged. |
| `IdleCpuGateTest` is gone. | Right: so is its class. |
| `RecentIdsTest` lost its assertion for backfill. | Right: every backfill record now gets a history lookup. |
| `CyclePacerTest` expects a 5 ms flush interval at 30,000 records a second. | A change of policy. The former assertion remains at 9,000. |
| `ClusterClockTest` no longer asserts that cluster time lags. | Right: that was the defect, and new cases require the opposite. |
| `WritePathTest` sends more records, and `OverloadTest` uses `DirectedCluster`. | As strict. The first still fills two batches, and the second keeps its seed and limits. |
| `FeatureGroupsTest` no longer checks which node an error names. | Slightly looser. Its cases now also run with index nodes. |
| The overload drills sample partitions concurrently. | The 10 s limit on commit gaps is unchanged. Less of the sampler's own delay counts against it. |
| Drills poll every 250 ms instead of 100, and three have longer loads. | Timeouts and limits are unchanged. A fault that follows a poll can come 150 ms later. |
| The upgrade drill restarts each node once the previous one is ready, as before. | The node itself now waits up to 60 s for its peers to warm up, so the restarts are further apart. |

## Earlier audits

### ccb0aa1 to 3395fc9

Five runs with 9.7 million answers had no violation. They included a drain, an added node and damaged bases.

1. **Outages with two or more faulty nodes were long.** Beside a dead node, a restart stopped the shared partitions for 12 to 14 s,
   an old disk for 22 to 30 s, and an empty one for 33 to 43 s. A power loss on all nodes, with one disk emptied, cost 37 to 49 s.
2. **With one faulty node, 616 of 143,966 decisions took over 50 ms.** Writes took up to 5.2 s while a node was replaced.
3. **One cut link blocks some HTTP writes.** A node forwards only to a partition's leader. The guarantees now state this.
4. **The manual was wrong about a new feature's oldest event (corrected).** It excluded events that had expired at `apply`, and a check
   of that failed 3,082 times. The minimum is the retention horizon, which lagged by 1.3 to 5.0 s. The values were the keys' true
   last ones, and replicas agreed. The check now requires every unexpired event, and one minimum time for all keys.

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

### 0.1.0 and before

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
