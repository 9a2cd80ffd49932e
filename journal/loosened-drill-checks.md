# Drills whose checks were loosened or missing

**Found by** a review of the drills' history. Each check below is restored, or replaced for the stated reason. The runs shared four busy CPUs.

| check | verdict | result |
| --- | --- | --- |
| `object-store` ignored refused writes and freshness. | Added. Every decision must be fresh. Only a late event or a write behind it may be refused, and only while the store is paused. | [See below](#the-refused-writes). |
| `object-store` and `split` accepted faults after the load. | Restored. The load of `split` is now 240 s, since its faults took 172 s beside 150 s of load. | `split` then passed at factor 0.05. `object-store` failed it, since its uploads took 219 s to catch up on saturated CPUs. |
| `topic-faults` warmed up for 60 s. | Restored to 10 s. | Passed at factor 0.05, with topic ages of 0.9, 0.8 and 0.7 s. The failure at 0.25 was not repeated, since these CPUs cannot take that load. |
| `bursts` had a ramp, and at most 200 pending calls. | Both removed. The first form had 800 threads, so this one is stricter. | [See below](#bursts-on-a-cold-cluster). |
| `bursts` allows exceptions in 1% of the bursts. | Kept: the first form had it, and a position over 1 s old must be an exception. An exception within 0.8 s now fails, unless its session had [overtaken it](../docs/decisions.md#sessions). | No such exception in 3,900 bursts. |
| `bulk` and `bulk-live` accepted repeated rows. | `bulk` is exact again. That was wrong for the training set of `bulk-live`, which also has the load's events. It must repeat no id, and have every imported one. | `bulk` passed. `bulk-live` was not run. |
| `bulk-live` gives the generator its own CPUs. | Kept. Context age counts from a decision's due time, so a command that starves the generator measures no node. | |
| The audit allows a range for a future-dated event's order time. | Kept where the record lacks an earlier event's order or acceptance, on which [that time](../docs/pipeline-file.md#event-order) depends. The answers' prefixes and the acknowledgments' times now narrow it. | In a record of 30 s, all 73 such events had an exact time, instead of 70. |
| `stalled-source` reported no partition's `event_time`, and no `partition_count`. | Restored. A stalled log makes its keys stale whatever the report says, so a new phase holds only the `event_time` of a healthy partition. | Passed at factor 0.05. |
| `rekey` only recorded its slowest write. | The limit is 1 s, as in `split`. | Passed with 0.23 s, over 600,000 events. |

Two programs no longer ran. `upgrade` expected a number where the feature level has a name, and the audit read rejected records without the `export` role.

## The refused writes

`object-store` once passed with 830 refused writes. At factor 0.1 it refused 8, all while the store was paused. With 20% late events, 5% resends and a pause of 100 s, it refused 64:
42 events that were over 2 minutes old, and 22 that were pending together with one of those on a common key. None was refused outside the pause.

That is the [documented effect](../docs/object-store.md#faults) of a duplicate lookup that needs the store. An answer without the lookup could count an event twice or lose it, so a limit of 0 would be wrong.
The 830 were not recorded one by one, so their cause is inferred from these runs. `RefusedWritesTest` tests the classification.

No run on these CPUs had only fresh decisions. In the quietest 160 s of the pause, 7 of about 29,000 were not fresh.

## Bursts on a cold cluster

At 15 bursts a second, all 1,500 were exact through 12 faults. At the full 40, the clients and three new nodes saturated the CPUs, and a payment had no answer after 20 calls, which fails the drill.
With more calls allowed, almost no burst completed for 35 s. The backlog then cleared, and the same CPUs took over twice that rate. No result was wrong.
The shares of the nodes' compilers and of the Python client's timed-out attempts were not isolated. On eight CPUs, the drill [passes at its full rate](drills-on-0.4.0.md).
