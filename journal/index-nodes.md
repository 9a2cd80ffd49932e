# Index nodes, or the index on the replicas

## Problem

Many deployments serve features from a tier of their own. That adds a hop which can lose, delay and repeat data, and
the bound must stay true across it with no shared clock. It also raises the question of which deployment is the default.

## Design

Only the chosen column was built; the others were rejected on paper.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What travels | Row updates, from a second `Processor` on the feeder into the same `Index` class. | Whole rows: the feeder would keep every row, five copies in all. Log records: the index node would be a fourth replica. |
| The bound | The index node's clock reading returns once the feeder's proof instant has passed its arrival. | The feeder's age plus a transit estimate: a frame can wait in a queue for any time. |
| Loss | A gap in the sequence numbers starts a new subscription from the last batch. Failover is the same step. | Retransmission: a second mechanism, and a buffer for each subscriber. |
| Position | One subscription for all views. A loaded view catches up inside it, and joins at exactly its offset. | One for each view: idle traffic times the views. Rewinding the subscription: live data would wait behind a replay. |
| Feeder | The leader, for both copies, so a replay folds once and not three times. | One follower each: two folds, and followers learn of commits later. |
| State on the index node | None on disk. | Local checkpoints: they would need history from the feeder to catch up, a second transfer format. |

A failover would have emptied both copies whenever the new feeder had just compacted its log. So with index nodes,
replicas keep the last seal in memory for 30 s.

## Measurements

These figures are from commit `04d7048`, which lacks the idle priority and the shipped checkpoints of replays.
Three runs each, alternating, on `kestrel.yaml`: 3 replica nodes, with and without 2 index nodes, all pinned to the
same 6 cores of an AMD EPYC machine with one disk; 9,000 events and 1,800 decisions a second; 1,000,000 events of
history. Other work kept the machine's load average at 25 to 56 on 32 cores, so the tails are pessimistic and noisy.
The checker found no violation in any run. Peer frames exclude checkpoint transfers.

```sh
./freshpipe bench --workload bench/workloads/kestrel.yaml --index-nodes 2 --server-cpus 26-31 \
  --history-events 1000000 --warm-up 10s --duration 20s [--replay-rate max | --fault kill:4@4s+3s]
```

| | default, 5x replays | index nodes, 5x | default, uncapped | index nodes, uncapped |
| --- | --- | --- | --- | --- |
| context age p50, ms | 12 / 10 / 11 | 23 / 23 / 24 | 27 / 23 / 24 | 35 / 31 / 37 |
| context age p99.9, ms | 87 / 100 / 61 | 87 / 75 / 80 | 128 / 102 / 121 | 103 / 106 / 118 |
| read p99, ms | 15 / 15 / 12 | 8 / 6 / 6 | 28 / 25 / 26 | 11 / 9 / 11 |
| acknowledgment p99, ms | 91 / 93 / 52 | 70 / 65 / 63 | 121 / 112 / 118 | 94 / 84 / 113 |
| decisions not fresh | 0 / 0 / 0 | 0 / 0 / 0 | 7 / 4 / 19 | 0 / 0 / 0 |
| slowest replay, x live | 5.0 / 4.9 / 5.0 | 3.8 / 4.5 / 4.7 | 57.5 / 61.3 / 48.9 | 65.0 / 62.3 / 47.1 |
| server cores | 4.0 / 3.8 / 3.9 | 3.9 / 3.8 / 4.1 | 5.5 / 5.8 / 5.6 | 5.6 / 5.5 / 5.5 |
| replay, thousand events/s | 108 / 107 / 109 | 96 / 103 / 105 | 1,459 / 1,637 / 1,345 | 1,436 / 1,455 / 1,077 |
| peer frames, MB/s | 5.3 / 5.5 / 5.5 | 7.9 / 7.9 / 7.8 | 5.0 / 5.2 / 5.1 | 7.6 / 7.7 / 7.4 |

One node is killed for 3 s, in runs of 16 s:

| | default, a node | index nodes, a replica | an index node, no permits | an index node, with permits |
| --- | --- | --- | --- | --- |
| context age p99.9, ms | 414 / 423 / 428 | 442 / 568 / 578 | 1,742 / 670 / 721 | 1,053 / 1,334 / 425 |
| read p99, ms | 28 / 21 / 24 | 11 / 8 / 8 | 10 / 14 / 7 | 7 / 10 / 9 |
| acknowledgment p99, ms | 329 / 346 / 310 | 354 / 389 / 368 | 1,135 / 681 / 644 | 832 / 693 / 415 |
| decisions not fresh | 0 / 4 / 6 | 0 / 0 / 0 | 3 / 14 / 0 | 13 / 0 / 0 |
| restart to ready, s | 10.8 / 10.1 / 9.8 | 8.6 / 7.8 / 8.0 | 10.3 / 10.0 / 9.0 | 10.2 / 11.0 / 8.9 |

## Decision

The index stays on the replicas by default. The main figure, context age at p99.9, is a tie within the noise, and so
are the cores and the uncapped replay rate. The default halves the median age, sends a third fewer bytes, holds the 5x
rate that index nodes miss by 7 to 23%, has three copies to read from, and finishes replays with a node down.

It is closer than expected. Index nodes cut read p99 by half or more, and had no late decision under uncapped replay,
where the default had 4 to 19 of 36,000. Part of that may be the kernel, which shares a busy CPU equally among these
processes, so that five get more than three. Repeat the comparison on a quiet machine before relying on the tails.

## Wrong guesses

- **Folding once would triple the replay rate.** It gained nothing. A replay now also writes a checkpoint, and two nodes
  transfer and load it. With this sparse history, loading a row costs about as much as folding its few events. Denser
  history should favor index nodes; that is not measured.
- **Losing an index node would be the mildest fault.** The loss is, but its return is the worst. For about 3 s, while
  the feeders build 180 checkpoints, acknowledgments take several hundred milliseconds and reads stay fast. Those builds
  first ran as recovery, with no permits. Running them as repair while the other copy serves is right in principle, and
  was kept, but by itself gained nothing beyond the noise (last two columns). No replica's event loop logged a stall in
  that period, so the suspect is WAL syncs queuing behind checkpoint syncs on the one disk. That is not confirmed.
  Streaming the checkpoint instead of publishing it as a file would test it. On separate machines, the slowest
  acknowledgment during four restarts took 124 ms.
- **`SCHED_IDLE` would starve a node.** It did nothing, because each node has its own scheduler autogroup.

## Starvation, with no injection

Both runs used the checked benchmark, on an earlier build than the tables, and had no violation.

- **Throttled:** one index node ran for 30 ms in every 3 s, for 21 s. Its watermark age went from 0.03 s to 3, 9, 12, 15
  and 21 s. On it and on the feeder that was sampled, the replay permit was 0 and replay used no worker time. Clients
  read from the other copy: none of the 36,000 decisions in 20 s of that was late or stale. Its age was 0.06 s within
  2 s of the release, and the replays finished.
- **Starved:** one index node shared a CPU with three busy loops at the lowest weight, and fell silent. Replay stopped,
  and resumed for the other copy after the 10 s timeout. With both index nodes starved, decisions were refused.

`IndexNodesTest` repeats the throttled case in the simulator.

## Simulator

Every fifth seed has two or three index nodes, under all fault kinds, with the copies' watermarks checked against the
true log. It found two crashes before the first real run: a catalog that was not applied on a node with no replicas,
and an acknowledgment beyond a subscription whose successor was lost. Removing a rule breaks a promise:

| rule removed | seeds that failed | broken check |
| --- | --- | --- |
| Return only a reading that the proof has passed | 23 of 24 | true watermark |
| Resubscribe at a sequence gap | 9 of 40 | features match the prefix |
| Forget a restarted index node's readings | 16 of 40 | `latest` includes acknowledged writes |

## Repeated on a machine with no other load

`kestrel.yaml` with 5x replays on 6 cores of an 8-core virtual machine, 30 s after 40 s of warm-up, alternately, at a04b746.
No run had a violation or a decision that was not fresh.

| | default | 2 index nodes |
| --- | --- | --- |
| context age p99.9, ms | 51, 48, 58 | 51, 150, 81 |
| read p99, ms | 6.5, 5.8, 6.1 | 4.3, 4.4, 4.1 |
| replay multiple | 5.2, 5.2, 5.2 | 4.6, 4.6, 4.6 |
| server cores | 2.8, 2.7, 2.8 | 2.9, 2.9, 2.8 |

The default stays: it has the lower context age and reaches its replay rate. Index nodes answer reads sooner.
With `declared-sources.yaml` and one index node paused for 4 s, all 27,000 decisions were fresh and the checker found nothing.
