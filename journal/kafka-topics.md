# Reading Kafka topics

## Problem

A processor's events are already in Kafka, mostly as Avro or Protobuf. The Kafka port acknowledged 1,001 such records and applied none, and a
connector in front of it would hide its own lag from the bound.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What proves the bound? | High watermarks that were requested after a barrier, confirmed by the metadata of every running broker. | `currentLag` is 0 behind an open transaction. The consumer's `endOffsets` believes a deposed leader, and misses a new partition. `ListOffsets` to every broker would be smaller, but would fill the user's error metrics. |
| What keeps a key's order? | Each reader sends a partition's records with no gap, and the log drops copies. | Fencing needs an epoch in every write, and forbids two readers during a handover. The client's own queue lets a later call overtake one that has timed out. |
| What happens in a long stall? | The partition's records are dropped, and a second consumer reads them again. | A full buffer would make every key stale. |
| Who reads? | The leader of one chosen partition for each part, and a standby if only that part is silent. | A consumer group waits for a session timeout, and `DOWN` takes 3 s. |
| Where are the positions? | In entries of the metadata group's log. | Kafka's committed offsets would be ahead of a restored backup. A metadata version goes to every node and client. |
| What follows a loss in Kafka? | Stale views until `accept-loss`. | Skipping ahead gives a false `FRESH`. |
| How is Avro decoded? | Avro's decoder, driven by a walk of the schema. | With the generic reader, a record's declared lengths and depth could not be limited for each call. |

The initial load pays the admission controller an estimate: 12 µs for each key's record, and 30 ns for each decoded byte. Neither is measured; the controller's
feedback corrects the scale. Only the reading node's slack counts.

## Wrong guesses

- An invalid record seemed invalid under any catalog. With `on_unknown_field: reject`, records that followed an `apply` were stored as invalid, and reads were
  `FRESH` without them. An independent tester (a model) found it. A fetch with an invalid record now confirms the catalog, and decodes it again.
- Only an offset out of range seemed to be a loss. The same tester had unread records compacted, and got `FRESH` with 2 of 10 events. The consumer cannot tell such a gap
  from a transaction's, so every gap in a compacted topic became a loss.
- That rule inferred the past from the current `cleanup.policy`, and gave a false `FRESH` once the policy returned to `delete`. Kafka does record the fact: markers and aborted
  records stay in its batches. `CompactionDetector` now fetches the batches at skipped offsets. Replacing the consumer by such fetches would avoid the second read, but repeat its handling of transactions and truncation.
- Leadership alone seemed enough to place readers. A node that leads but cannot reach Kafka would keep every key stale, hence the standby.
- Readers used 0.39 core at load factor 0.25. Waking them less often gave no visible gain: 0.43 core at factor 0.1, with a profiler on. Two thirds of the samples are
  in Kafka's client, so the cost is for each request. One probe for all of a node's topics would remove about a third of the requests; it is not built.

## Measurements

Three nodes, three brokers, a controller and the generator shared 4 CPUs of a busy machine, which they saturated even at factor 0.1. Each row is one run.
**They do not show whether the targets for age and CPU hold;** `bench/drills/run.py topic-cost` measures those on more CPUs.

| run | result |
| --- | --- |
| Factor 0.25, no replay: the nodes' cores through topics; through the Java client | 2.54, of which the JIT compiler took 0.72; 2.10 |
| Factor 0.1, no replay: context age p50; p99; late decisions | 176 ms; 332 ms; 9 of 3,945. Kafka's own acknowledgments had p50 426 ms. |
| Initial load of 1 million events with two keys | 66 s, each counted once |
| One partition's log stalls for 25 s | 3 of 100 keys were stale, and the counts were exact afterwards |

| `topic-faults` | answers checked | violations | highest topic age with a node paused; cut off; killed |
| --- | --- | --- | --- |
| Factor 0.25, 10 s of warm-up | 651,556 | None | 4.0; 4.2; 3.6 s |
| Factor 0.1 | 412,147 | 3 `UNREADABLE`: the readers fell 70 s behind in the warm-up, while reads took 1-8 s | 1.4; 2.2; 1.5 s |
| The same, after the unrelated catalog fix | 434,149 | None, but nearly all decisions were not fresh before the first fault | 0.9; 1.0; 1.0 s |

On loaded CPUs, `TopicIntegrationTest` once stayed stale after `accept-loss`. By the code, the status asked for that command before the gap and the positions
after it were stored, so an early acceptance had no effect. The status now waits for both. The failure was not reproduced, so this cause is inferred.

## On more CPUs

[The benchmarks](../docs/benchmarks.md#kafka-topics) have 5423d32d at the nominal load: the age meets its target, and the CPU time is at its limit. Of the extra 0.60 to 0.70 core,
the readers' threads take 0.39 to 0.42, the nodes' clients 0.17 to 0.19, and the control loops 0.06 to 0.07. The shards take no more. So a cheaper live path raises the ratio.

| `topic-faults` on five CPUs, fd6e3125 | violations | not fresh before the first fault | highest topic age with a node paused; cut off; killed |
| --- | --- | --- | --- |
| Factor 0.25 | None | 3,403 in 8 s | 1.0; 0.8; **6.0 s**, which fails the drill |
| Factor 0.5, with nine CPUs until the first fault | None in 1.6 million answers | 0 | 0.8; 0.7; 0.7 s |

The lighter run was saturated, either by other load on the host or by itself. Two paths cost more once a node is slow, and neither was isolated:
a late report lists its partitions, and `SourceGossip` converts each listed instant for each peer; and a reader whose probe is late fetches without pacing.
At the nominal load on 13 CPUs, 7d1132ec passed: 1,979,992 events with no violation, and topic ages of 0.6, 0.7 and 0.5 s.
