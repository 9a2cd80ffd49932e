# Fold once and ship

## Problem

All three replicas of a partition folded the same history. The slowest of three replays of `kestrel.yaml` reached 58x live
with 3 million events of history and 111x with 24 million, and `card-only.yaml` 2.1 to 3.4 million events a second. The
fold's own profile was flat ([roofline](replay-roofline.md)), so the factor of three was the largest gain left.

## Design

A replica sends its peers a `BuildStatus` every 200 ms and at each change of phase: waiting, folding or built, with its
record count and newest checkpoint. Each replica then decides alone. No status grants or denies anything, so a lost one
costs only time, and there is no lease to recover after a restart.

| question | choice | alternative, not built |
| --- | --- | --- |
| Who folds? | The leader, largest partition first. An idle node takes the smallest that nobody has started. If two start, the one behind yields. | A fixed assignment cannot use a faster node. The metadata leader as scheduler would stop replays during its elections. |
| When to take over? | After 1.5 s of silence, or when the builder's measured rate leaves it twice the time of a local fold. | Always folding when idle would fold each replay's last partitions three times, at the other replays' cost. |
| What survives a lost builder? | Waiting replicas copy its periodic checkpoint if that has at most 4 bytes of rows for each record gained. | Under a 5x cap a partition takes about a day, which would be lost. |
| How does it travel? | As a checkpoint file, over the history transfer, in a work class of its own. Each block is verified before the copy is published. | Loading straight from the peer, as index nodes do, holds a replay worker during each round trip, and leaves no checkpoint for a restart. |
| Ship or not? | The builder decides after its fold, from the real sizes. If it declines, the others fold. They were busy with other partitions, so nothing is lost. | An estimate before the fold does not know the size of the rows. |
| The rate cap? | A record counts once for the builder and once for each peer that is folding too. | A fixed factor of three would slow the last node to a third. |

A waiting replica pins no history. It pins the segments after the checkpoint when it loads one, as after a restart.

## Both designs, end to end

Three nodes, uncapped replays, the designs in turn, three runs each. "Every replica" is the same commit with
`CheckpointCosts.isWorthShipping` false and no copies. The checker found no violation in any run.

On an otherwise idle 32-core EPYC virtual machine, with the nodes on 6 CPUs, 40 s of warm-up and 25 s measured. The two
workloads ran at the same time on separate CPUs. Every decision was fresh.

| workload | design | slowest replay | context age p99.9, ms | read p99, ms | acknowledgment p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| `kestrel.yaml`, 3 million | every replica | 91, 102, 82x | 21, 19, 19 | 2.3, 2.1, 2.9 | 26, 27, 25 |
| | **shipping** | **182, 189, 186x** | 30, 28, 27 | 3.9, 3.4, 3.4 | 44, 42, 37 |
| `card-only.yaml`, 4 million | every replica | 3.7, 4.1, 3.4 million/s | 16, 16, 18 | 1.7, 1.6, 2.1 | 16, 17, 34 |
| | **shipping** | **5.3, 5.7, 5.2 million/s** | 18, 17, 17 | 2.1, 2.2, 2.3 | 19, 18, 18 |

Shipping adds about 1 ms to the read p99 and 15 ms to the acknowledgment p99.9 of `kestrel.yaml`. Twice as many versions
are built, attached and freed there. How much of the cost is the transfer's was not separated.

The next runs compare rates only. They had 10 s of warm-up, too little for a new load generator, and most had late
decisions in both designs. Each row is one cluster, whose history grew by the live events of each run. The hosts were
shared and differ, so compare within a row. The separate machines have 2 cores each, and TLS. Their network tunnel and
the event loop leave replay about 0.3 core.

| workload and history | events a key | machines | every replica | shipping | gain |
| --- | --- | --- | --- | --- | --- |
| `card-only.yaml` over 12 million uniform keys, 4 million; forced to ship | 1.2 | one | 2.5, 2.1, 1.8 million/s | 2.6, 2.1, 2.1 million/s | none |
| `card-only.yaml`, 4 million | 5 | one | 3.3, 3.3, 3.5 million/s | 4.6, 5.0, 4.9 million/s | 1.5x |
| `card-only.yaml`, 24 million | 13 | one | 4.2, 4.3, 4.6 million/s | 7.6, 8.8, 8.8 million/s | 2.0x |
| `kestrel.yaml`, 3 million | 5 | one | 58, 46, 50x | 108, 74, 89x | 1.8x |
| | | separate | 25, 29, 23x | 50, 48, 53x | 2.0x |
| `kestrel.yaml`, 24 million | 13 | one | 62, 52, 43x | 144, 173, 118x | 2.8x |
| | | separate | 22, 33, 33x | 60, 75, 72x | 2.2x |
| `kestrel.yaml` over 1,200 cards, 24 million | 20,000 | one | 332, 314, 314x | 732, 729, 858x | 2.3x |
| | | separate | 188, 200, 185x | 546, 515, 211x | 2.8x |

The last workload has the events a key of real history, but so few rows that they stay in the CPU's cache. Its 211x was
slow throughout, with no failed copy; the cause is unknown. In both designs its acknowledgment p99.9 reached seconds,
which was not investigated. Shipping breaks even at about one event a key, an estimated 100 bytes of rows a record, so the
builder ships up to 80.

**Admission now sets the rate.** With 24 million events and 40 s of warm-up, a shared 8-core machine gave 104, 130 and 126x
at a read p99 of 98, 8.0 and 7.2 ms; the first run, just after the import, had 1,546 late decisions. The first version of
shipping had reached 244x there, before replay moved to the idle priority and the event loop's wait capped it. Side by
side on a busy host, twice, that commit gave 206 and 242x at a read p99 of 23 and 20 ms, and the later one 117 and 98x at
7 ms. In the second pair the later one used 4.8 of its 6 cores, against 5.4, and replay had 1.2 of them. The row and
segment formats changed between the two as well, but the fold's own benchmark shows no loss (282 and 284 ns a record).

## Each change by itself

Single runs on shared 8-core machines unless three are given; identical runs differ by 20% there.

| change | effect |
| --- | --- |
| Shipping through files | `kestrel.yaml`: 58 to 66x at 3 million events, and 111 to 244x at 24 million. `card-only.yaml`: 2.1 to 2.3 million/s at 3 million, and 3.4 to 7.5 at 24 million. |
| Small checkpoints on the heap | `kestrel.yaml` at 3 million: 76 and 103x to 96 and 117x, and read p99 from 11 and 64 ms to 9. With a RAM disk as a first test: 101 to 139x, and `card-only.yaml` 3.6 to 4.9 million/s. Creating, syncing and deleting files had been a fifth of the background CPU time. |
| A limit of 80 bytes a record, not 40 | At 40, two fifths of the partitions of `card-only.yaml` were folded three times. Through files that made no difference; the limit was raised with the change above. |
| Checking only the replicas that can start | Choosing builds had taken 11% of the event loop's time. Not measured afterwards. |
| Decoding the log's tail slice by slice | One pass over the tail had been 8% of the background CPU time, in a single slice. Not measured by itself. |

## What failed

- **The first version gained almost nothing on short histories,** and made reads slower (p99 from 17 to 29 ms). The estimate
  had counted the CPU time of writing and loading, but not 180 file creations and 540 syncs for each replay.
- **A builder looked slow to a peer that had never folded,** whose own rate was unknown, so all three folded. An unmeasured
  node now assumes 1 µs a record, and never more than the rate cap allows.
- **Followers raced the leader** for a partition at the start. They now wait up to 500 ms for its first status.
- **No compression** (zstd level -1000) halves the time to write and saves a third of the time to load, for 28 to 64% more
  bytes. End to end it was no faster: 4.5 against 4.9 million/s. Level 1 stays.
- **Merging 32 sections at once, not 16,** folded 24 million events 4 to 7% faster, and would double the read buffers.
- **A cancelled fold can still publish its checkpoint,** and so delete the copy that replaced it. The replica logs a warning,
  and continues from the newer file after 1 s. That was seen twice in a few minutes of short replays, and is not fixed.

## What is left

A replay of 4 million events of `card-only.yaml` takes about 900 ms from one `apply` to the next: 6 to compile and start,
590 until the last fold starts, 80 until the last replica attaches, 45 until `READY`, and 180 in which the benchmark
polls, promotes, drops and applies. Only that last part would repay work, and it is not the product's.

Background CPU time for `kestrel.yaml` at 3 million events, before small checkpoints moved to the heap: 25% history, 30%
the log's unsealed tail, 13% writing checkpoints, 13% copying and serving them, and 10% loading. With real history only
the first remains. The card view then folds in 62 ns a record, against the roofline's 46: 46% aggregating, 28% decoding
pages and 6% reading. At 20 events a key it takes 284 ns, and 38% of that is storing rows.

Replays get equal worker time, so the card view is the slowest by a factor of 2 to 6. Weighting the shares by cost would
raise the slowest replay's rate by a third or more, in a benchmark that restarts each replay at once. It was not built: for
any fixed set of replays it ends none sooner, and delays the cheap ones.

## Tests

`SharedReplayTest` has a killed, paused, cut-off and stalled builder, a blocked and a damaged copy, the rate cap and the
choice by size. In 400 seeds of the simulator, whose oracle checks every answer, replicas finished 2,944 copies, failed
163, yielded 1,668 times and took over 60 times. A 90 s run of real nodes with a kill, a pause, an isolation and an
emptied disk promoted 351 versions with no violation.
