# Promise audit

An independent check of the promises, from what clients sent and received while nodes failed under load.

## Method

Five nodes ran on five virtual machines with 2 cores each, with TLS and 100 partitions. Two more machines ran the clients.
Their network is a tunnel that takes about half a core, and their speeds differ, so latencies are high and noisy.

- **Java client:** `freshpipe bench --url`, with `kestrel.yaml` at 7,500 events and 1,500 decisions a second, or
  `declared-sources.yaml` at 1,500 and 450. Both had late events or sources, resends, and continuous replays.
- **HTTP, Kafka and backfill:** [`bench/audit`](../bench/audit/README.md), written for this audit. It sent about 200 events
  and 180 decisions a second through every node, with `latest`, `session` with and without a token, `mark`, and a limit of
  30 ms on a fifth of the reads. It sent late, invalid, altered and restamped events, and promoted new versions throughout.

The benchmark's checker was read first. It compares offsets for every answer and values for sampled keys. It cannot place a
`DUPLICATE` or `UNKNOWN` write exactly, and Kafka and backfill give no offsets at all. The new recorder therefore gives each
of a key's 60 events its own bit in a sum, so every answer lists its events, and none is undecided. `mutate.py` altered a
valid record in 28 ways, at least one for each of the 22 checks, and each was detected.

## Runs

| run | commit | faults | workload | Java: events | answers | violations | others: events | answers | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9996767 | sequence | kestrel | no report | |  | 88,090 | 269,090 | 1 |
| 2 | 3c6627b | sequence | kestrel | 4,200,000 | 4,478,751 | 0 | 118,316 | 388,339 | 0 |
| 3 | ea88338 | overlapping | declared-sources | 465,000 | 479,995 | 6 | 60,100 | 236,863 | 0 |
| 4 | d1c9be9 and the fix of miss 2 | overlapping | declared-sources | 465,000 | 488,889 | 0 | 60,596 | 232,817 | 0 |
| 5 | 133964f | sequence | kestrel | 3,450,000 | 3,852,974 | 0 | 91,167 | 283,228 | 0 |

The **sequence** has one fault at a time, as in the table below; a node may still be recovering from the previous one. In
run 1, the partition cut a node off from its peers but not from clients, there was no split, and all nodes lost power while
one was still restarting. They stayed down for over a minute, so the benchmark gave up without a report; it had printed no
violation. The **overlapping** faults were drawn on each node independently, for 270 s: 34 cuts of one or two links, 23 pauses,
29 stalls of a stage, and 6 kills, of which one emptied the disk and one restored an old copy.

## Promises

Counts are totals of all runs, from `bench/audit` unless they say Java. Each promise held, apart from the misses below.

| promise | evidence |
| --- | --- |
| An acknowledged write survives one node's crash, pause, partition, or empty or old disk, and a power loss on all. | 179,115 `ACCEPTED` events. 10,700 keys read back through each node. Java: 8,580,000 events, 3,757,234 keys read back. |
| A Kafka acknowledgment is the same promise, with `acks=1` too. | 194,995 acknowledgments, about half with `acks=1`. |
| A backfill's rows count in every `READY` version when it returns. | 257 completed imports of 150 new rows, with resends. |
| The bound is true. | 1,410,337 answers, of which 1,693 lacked an acknowledged event within their bound. Java: 9,300,609. |
| With declared sources, the bound covers `event_time`. | Java: 446,702 answers. **Miss 2.** |
| An answer over the budget or the read's limit is never `FRESH`; `STALE` needs `mark`; `REFUSED` has no features. | 54,471 `STALE` and 54,492 `REFUSED` results. |
| A key has one order across streams and versions, and an answer is the prefix up to its `offset`. | 1,399,618 pairs of answers; every answer against every known offset of its key. |
| That order follows acknowledgments, batches and an idempotent Kafka producer. | Every answer; 268,706 offsets in batches. |
| A client's offset for a key never decreases, on failover, `promote` or `STALE`. | 840,668 answers, over 198 promotions. **Miss 1.** |
| `latest` includes every earlier acknowledgment, and is monotonic on any node. | 313,704 answers. |
| A token makes reads include its writes, and stays under 2 KiB. | 526,866 answers with a token. With 100 partitions, no token had to omit one. |
| A resend counts once, live, by backfill or restamped; the stored copy wins. | 17,686 `DUPLICATE` results; 2,147,673 counts against their sets. |
| A `READY` version equals a recomputation; replay and backfill never overwrite a newer live value; `first`, `last` and `last_n` have the stated order. | 2,147,673 sets of values, with ties. Java: 1,499,870 answers against the oracle, and 2,742 undecided. |
| Replays and backfills never cause a live write to be refused. | Java: none was refused in the runs with a report. |
| Windows follow the formula, even with one wrong clock. | 2,147,673 values of a 3 s window, at the answer's `evaluated_at`. |
| `source_time` is between send and acknowledgment, even with one wrong clock. | 179,115 results, within 250 ms. |
| An invalid event is `REJECTED` and never applied, and its batch is unaffected. | 1,760 rejections. |
| `UNKNOWN` comes only after 5 s. | 287 results. |
| The top-level status and bound are the worst, with 503 for a refusal; a read gets the version that it names. | 376,871 responses. |

Not checked here: two nodes losing data, damaged files, full disks, memory limits, membership changes, index nodes,
retention, `count_distinct` above what the benchmark samples, Kafka's whole-batch rejection and its other clients, and the
security rules. The [drills](../docs/guarantees.md#drills) and the test suite have those that are promised. One missing fsync
of three would not show, since a power loss was not combined with a lost disk.

## Misses

1. **A lower offset after a higher one (run 1, fixed).** One decision read a key twice and got offsets 44,422 and 44,418. A
   retry had replaced only the first read's answer. Two views of one entity would do the same. A decision now discards an
   answer that is below its previous read of that key. `ReadPathTest` has the case.
2. **A declared source's age was too low (run 3, fixed).** Six answers of 221,781 lacked an event that their bound covered,
   by 1 to 5 ms beyond the checker's 10 ms. There were two causes.
   - The generator's clock was 22 ms ahead of cluster time, which breaks the checker's assumption and is a documented limit.
     It was set to within 4 ms for run 4, with the same seeds and tolerance.
   - Cluster time is a median of samples that are old by their transit, so it lags by up to 500 ms when all clocks are right.
     The simulator's check judged by cluster time and could not see that. By true time, seed 24 failed with a lag of 101 ms.
     The age now uses the node's own clock if that is up to 1 s later, and all 30 seeds pass by true time. That left the lag on a node
     whose own clock is slow. The age now uses the median of upper limits: a peer read its clock after the reading that it echoes.
     This overstates the age by about one network delay, and `ClusterClockTest` covers slow and fast local clocks.
3. **Some writes took over 1 s with one faulty node (open).** See below.
4. **Replays nearly stop while a node recovers (allowed).** In runs 2 and 5, the slowest view averaged 0.85 and 0.86 times the
   live rate, not 5.

## Availability with one faulty node

The target is that every decision is fresh, and that acknowledgments resume within 1 s. The table is from run 5. A
phase includes the recovery. The Java columns give the slowest single request. The HTTP columns leave out requests to the
faulty node, and reads with the 30 ms limit; `inf` is an `UNKNOWN` write.

| phase | Java: not fresh in 50 ms | longest read, ms | highest bound, ms | longest ack, ms | HTTP: `session` not fresh | `latest` not fresh | longest ack, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kill, restart after 4 s | 143 of 32,700 | 98 | 770 | 855 | 0 of 2,464 | 0 of 526 | 646 |
| none | 43 of 16,500 | 138 | 230 | 518 | 0 of 1,460 | 0 of 292 | 404 |
| pause, 8 s | 210 of 28,800 | 87 | 493 | 711 | 0 of 1,478 | 0 of 392 | 483 |
| clock +1 h, then -1 h | 21 of 56,700 | 64 | 245 | 351 | 0 of 6,198 | 0 of 1,272 | 207 |
| emptied disk | 290 of 57,900 | 124 | 549 | 619 | 0 of 3,758 | 0 of 857 | 492 |
| old disk | 335 of 48,600 | 102 | 720 | 1,150 | 0 of 2,570 | 0 of 591 | 692 |
| index commits of 3 s, 8 s | 526 of 16,350 | 104 | 437 | 275 | 0 of 942 | 0 of 166 | 225 |
| disk at 20 IOPS, 14 s | 24 of 32,400 | 61 | 188 | 299 | 0 of 2,446 | 0 of 530 | 251 |
| 10% loss and 100-150 ms delay, 10 s | 27 of 23,700 | 79 | 665 | 1,507 | 0 of 1,324 | 0 of 223 | 910 |
| one node cut off from all, 12 s | 453 of 39,000 | 123 | 511 | 694 | 0 of 1,954 | 0 of 549 | 476 |
| one node receives nothing from peers, 14 s | 407 of 39,000 | 109 | 585 | 728 | 0 of 2,046 | 0 of 512 | 637 |
| split into 2 and 3 nodes, 18 s | 1,911 of 41,400 | 221 | 1,577 | 598 | 191 of 1,535 | 68 of 298 | inf |
| power loss on one node | 65 of 95,700 | 71 | 628 | 1,178 | 0 of 7,059 | 0 of 1,520 | 531 |
| power loss on all | 55,414 of 118,950 | 1,062 | 18,423 | 27,978 | 192 of 4,947 | 75 of 1,036 | inf |
| none | 24 of 23,100 | 65 | 166 | 218 | 0 of 364 | 0 of 127 | 153 |

With one faulty node, no Java decision was refused or stale in run 2 or 5, and the slowest took 129 ms. But up to 3.2% of a
phase's decisions missed the benchmark's 50 ms deadline, against up to 0.3% with no fault. **The 1 s target for writes was
missed** in these phases; the causes were not isolated.

| phase | slowest write in run 2 | in run 5 |
| --- | --- | --- |
| emptied disk | 1.03 s | 0.62 s |
| old disk, 38 s after the emptied one | 1.25 s | 1.15 s |
| packet loss and delay | 1.60 s | 1.51 s |
| power loss on one node, and the minute after | 1.51 s, and one `latest` read timed out | 1.18 s |

After the power loss on all nodes, which were started again within 3 s, the longest gap in acknowledgments was 22.5 s and 24.6 s.

## Changed tests

| change | verdict |
| --- | --- |
| `DuckDbComparisonTest` accepts our error if DuckDB fails on a subexpression alone. | **Too lax.** It would also accept an error in an operand that `OR`, `if` or `coalesce` must skip, and no other test covered those. It applied to 7 of 9,000 rows. |
| It skips rows where DuckDB fails. | **Too lax.** It skipped any expression that contains `AND`, `OR`, `IN` or `CASE`, wherever the error was, and up to 20% of the rows could be skipped. It hid a difference in 6 of 9,000 rows, all legitimate. Both exemptions are now narrower and capped at 0.5% together, and 15 new cases check the documented order in both directions. |
| The membership drill's balance limit went from 3 replicas to 10% (49f66a9). | **Looser, and right.** The planner's tolerance predates it, and both give 40 to 50 for a mean of 45. The limit on leaders is unchanged. The same commit shortens the load from 300 s to 220 s, which loses nothing, since the drill fails unless the load outlasts the faults. |
| The simulator's row ballast is off-heap. | **As strict as before.** With followers made to stop at the leaders' threshold, 10 of 11 seeds fail. With the ballast at 97% of the heap share instead, all 11 pass. Before and after the change, the scenario passed with no limit on live writes at all; it now checks that none is admitted, and 11 of 11 seeds fail without the limit. |
