# What limits a backfill

**The targets of 300,000 rows/s and 1.25 times the live tail are both missed.** All runs had three nodes on 6 CPUs, and payments with
three keys, of which about a tenth had one merchant.

## Limits found

Counters in `WriteQueue` showed how long each batch waited, and for what.

| limit | evidence | change |
| --- | --- | --- |
| The busiest partition | On an idle cluster no batch waited for admission, and half of the partitions had none in flight. One 32 KiB batch in each 28 ms round trip is 100,000 rows/s. | A batch grows with its partition's share of the pending records: 4 million rows in 34 s instead of 44, once each. |
| The permit's price | 4 µs a record capped two workers at 166,000 rows/s. | 2 µs, since [sealing](sealing-cost.md) and chains became cheaper. |
| Bursts | Permits came a tick at a time, before lookups that end together. | The permit follows the lookup, and a cycle of the event loop appends one batch, in arrival order. |
| The command's heap | On a virtual machine, 20 to 29 s of a 45 s import were system time. | The parallel collector, a bounded young generation and huge pages. |
| `bench --backfill-rate max` | It keeps 6,400 events in flight, so its batches had 30 to 55 records, and permits were often unused. | None. The runs below use the command beside `bench`. |
| CPU | What remains. | None. |

The id tables and the chains, the first suspects, held back almost no batch in 4 million rows.

## Beside live load

`kestrel.yaml` ran with no replay and with TLS, on an 8-core virtual machine, and the command on another. Each row is one run, in ms.

| admission | appends | folding | rows/s | read p99 | context age p99.9 |
| --- | --- | --- | --- | --- | --- |
| | no import | | | 3.3 | 27 |
| by baselines | at once | whole backlog | 120,000 | 16.8 | 126 |
| | one a cycle | in slices | 90,000 | 10.8 | 309 |
| | one a flush | in slices | 81,000 | 8.1 | 50 |
| by [operating targets](operating-targets.md) | at once | whole backlog | 62,000 | 9.7 | 49 |
| | one a flush | in slices | 70,000 | 6.4 | 40 |
| | **permit after the lookup, one a cycle** | whole backlog | 62,000 | 7.0 | 40 |
| | the same | in slices | 51,000 | 5.4 | 43 |

One append a flush is as good here, but would cap an import by the flush interval on any hardware. Folding in slices traded rate for read latency,
and would cost an idle cluster its parallel stages.

## The roofline

A replica spends about 1.1 µs on a record on its event loop and stages, 1 µs on sealing, and 0.4 µs on lookups and collection. Each of
three nodes stores every record, so 300,000 rows/s need 2.3 cores a node before any live load. Only a
[bulk path](http-and-backfill-input.md#speed), with one seal and no work on the event loop, can reach both targets. It was not built.

## File formats

Seconds from the command's start to its exit, each into a newly started idle cluster, on a machine with a load average of 16 to 48.
The nodes' compilers took 0.4 to 0.9 core each.

| format | 1,000 rows: f04337c; now | 4,000,000 rows: f04337c; now | the command's user time, now | `--dry-run` of 4,000,000 |
| --- | --- | --- | --- | --- |
| CSV | 3.2; 2.7 | 79.9; 61.8 | 52 | 8.6 |
| JSON Lines | 2.6; 2.9 | 49.5; 46.7 | 52 | 11.5 |
| Parquet | 2.5; 2.8 | 46.9; 43.3 | 55 | 8.2 |

The CSV pair ran at the highest load. The format makes little difference to the command's own time.

## The target of 500,000 rows/s

**It is missed, and the changes below showed no gain beyond the noise.** That rate allows a replica 1.3 µs for each record. Six imports of 7 million rows, with the
first three changes, reached 108,000 to 159,000 rows/s, at 4.0 to 5.7 µs. They followed the host's speed, whatever the permit's price, the batch size or the JIT's inlining limits.

| change | samples in one node's profile, of about 8,000 |
| --- | --- |
| The cost meter samples cheap chunks, instead of folding all twice. | 487 to 169 |
| The id table prefetches backfill slots too. It had loaded only those of live records. | 814 to 730 |
| A permit costs 1 µs a record instead of 2, beside the measured cost. | |
| A lookup makes no probe for a record that is later than all of history. | About 270 to 120 |
| A worker adds a follower's ids. | The same, but off the event loop |

What remains is sealing, 28%; the fold, 20%; ids, 11%; and the WAL, 7%. Each runs on all three replicas. These designs were estimated, and not built:

| design | estimate | cost |
| --- | --- | --- |
| Followers copy the leader's segments. | 1.2 times | A seal then depends on a peer, and no replica encodes independently. |
| A log entry is a sorted segment. | 380,000 rows/s, since each replica still folds | Segments contain their offsets, so it needs a new format. Every reader of the log changes. |
| That, and one replica folds for all. | The only one that may reach the target | A merge into rows that are being served. |

Beside the nominal load on a busy machine, `bench --backfill-rate max` imported 9,900 events a second, and raised context age p99.9 from 86 to 128 ms, in one run of each.

## Windows, batches and a fixed cap

**None of these was kept.** On warm nodes with four CPUs, a row takes 27 µs without the compilers: 7.8 for sealing, 5.5 for the fold, 3 for ids, and the rest
in parts of under 1.5. Six cores could then import 220,000 rows/s, and the target allows 12 µs. On a new cluster, the compilers add 23 s to the first 2 million rows.

Each row is one run of the `bulk` or `bulk-live` drill, with the nodes on six CPUs.

| change | rows/s | context age p99.9 without; with the import | read p99 with it |
| --- | --- | --- | --- |
| 4 MiB in flight for each node instead of 1, and batches from 96 KiB | 115,000, on 5.1 cores | no load | |
| Batches stay at 32 KiB, and permits come 2 ms in advance instead of 10 | 61,000 | 52; 99 ms | 9 ms |
| Batches of 8 KiB | 50,000 | 55; 88 ms | 17 ms |
| Batches of 8 KiB, and at most 0.2 cores a node | 18,000 | 52; 61 ms | 21 ms |

So CPU time limits an idle cluster, and not the window. Only the cap stayed within 1.25 times. It cost two thirds of the rate, and still left 4 decisions late
and the read p99 at eight times its 2.5 ms.

## With shared seals and huge pages

**The target of 300,000 rows/s is still missed.** Three new nodes on six CPUs imported 2 million rows, and then 4 million, beside a cluster of e7393914 on a quiet machine.

| | first 2 million, rows/s | next 4 million | their µs a row on all nodes: loops | seals and merges | WAL | compilers | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e7393914 | 94,000 | 138,000 | 16.2 | 8.9 | 1.6 | 2.8 | 33.7 |
| now | 94,000 | 142,000 | 15.9 | 9.4 | 1.8 | 3.0 | 33.8 |

The target allows 20 µs, and the command takes another 11. Two shards a node gave 140,000, so no single loop is the limit. Two fifths of the loops' time is the fold, and no other part has a sixth.
What remains is the last design above, in which one replica folds for all.

## The roofline

**One replica that folds for all cannot reach the target.** A pipeline without views folds nothing, and it is only 1.35 times as fast.
Each cell is one import of 4 million rows into three warm nodes on six CPUs of a quiet machine.

| | rows/s | µs a row on all nodes: loops | seals and merges | WAL | compilers | all |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 129,000 | 14.4 | 9.0 | 1.6 | 3.8 | 34.1 |
| Now | 144,000 | 13.6 | 8.9 | 1.6 | 3.8 | 33.2 |
| Now, without views | 195,000 | 7.1 | 7.2 | 1.6 | 2.3 | 22.1 |

The target allows 20 µs. The command's one loop also takes 4.3 µs a row, which alone limits it to 230,000 rows/s.
So the target needs rows to bypass the log as segments, and a command that sends on several loops. Neither is built.

The gain above has two parts. A write that is later than all of history needs no worker for its lookup, which took 2 ms and now takes 0.02.
The id table looks for a row on the whole second only if it holds such a row. Two shards a node gave 150,000.
