# Load generator and checker

## Problem

A figure counts only if the same run shows that no promise was broken. Runs reach 300,000 events a second, 61 million keys
and an hour, from several machines. So the checker must keep up, in flat memory, and must not add to the latency that it
measures.

All numbers are from a 32-core host that other work kept at a load average of 30 to 90, in single runs. CPU figures are
rough, and the latencies show only the size of an effect.

## Design

- **Online, not a recorded history.** An hour on 3 nodes is 32 million events. An offline check would need all of them
  stored and sorted by key. It was not built.
- **Offsets for every key, values for a sample.** Bounds, monotonicity and order need three longs a key. Values need an
  oracle, so they cover hot keys, burst keys and about 8,192 others for each entity. The 30-day counts of every key are
  compared once, at the end.
- **Disjoint keys for each generator.** No check then compares two machines' clocks. The cost is that generator 0 sends
  all of the hot merchant's payments, and that no key is written from two machines.
- **The start barrier is a feature in the cluster.** An agreed wall-clock time would need synchronized clocks, and a guess
  at how long the history takes to load.

## What was tried

| step | observation | change | result |
| --- | --- | --- | --- |
| One checker thread | Without a cluster: 1.2 to 1.7 µs an event for `card-only`, 3.1 to 5.1 µs for `kestrel`. That limits a generator to about 250,000 events a second. | One thread for each shard of the keys. | No checker thread above 35% of a core at an offered 504,000 events a second, of which the cluster took less. |
| Offset lookup walked a key's acknowledgments back to the send time | The walk grows with acknowledgment latency, so a slow cluster slowed the checker, whose full queue stalled the senders. It was about a fifth of the CPU of a collapsed 2-core generator. | The highest offset is in the key's slot, and the walk visits only higher offsets than the one being checked. | At most 2% of the profile. |
| ZGC with a large maximum heap | Requests were seconds late while the process used 1 core. The GC log showed no stall, so the first guess was CPU starvation. JFR showed 15 s of `ZPageAllocation` waits in a run at 72,000 events a second, the longest 137 ms: the heap was committing new memory all the time. | `-Xms` and a soft heap limit, now sized from the workload. | With 2 GiB for both: 0.4 s of waits, the longest 27 ms. |
| Each answer was compared against the settled state plus 2 s of recent events | The scan was most of the checker's CPU, although hot keys' answers had to be sampled. | Answers wait 2.2 s and are compared in offset order, so each event is folded once. | `kestrel` at 19,800 events a second: the checker went from 0.49 to 0.26 core, while compared answers rose from 66,676 to 98,624. |
| That version found an answer's events by scanning in send order | With acknowledgments 8 s late, the scan took 0.6 core: the same feedback as before. | Completed writes go into a heap by offset. | No step depends on the number of writes in flight. |

## Demo on two cores

With the default compilers, 1,837 of 5,400 decisions missed their 50 ms deadline; with C1 alone in all four processes, 242,
in a run at the same time on two other CPUs. Neither pair was free of other work. The launcher therefore runs the demo with
C1 alone.
