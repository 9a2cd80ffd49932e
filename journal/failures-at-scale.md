# Stalled stages among 2,000 partitions

**Problem.** Two failures appear only at scale: one stalled partition holds a global watermark back, and slow index
commits hide behind a watermark that is taken before the index. We wanted to see the product avoid both on real
processes, and to count what the simpler designs would have answered.

**Method.** `bench/drills/run.py scale`: 3 nodes on 6 CPUs, 2,000 partitions, `kestrel.yaml` with three replays and the
checker. Every node holds all 2,000 replicas, 33 times the intended 60, which is the worst case for isolation. A prober
writes to 200 keys and reads them with `on_stale: mark`, in a loop, through each 15 s fault. The simpler designs are not
in the product. Each read is judged again with the watermark that the design would use, from `/v1/watermarks` just before
the read. An answer is *falsely fresh* if it would be called fresh while it lacks an event that was acknowledged more
than 2 s before the read was sent.

The machine was shared, with a load average of 90 to 115 on 32 CPUs. The counts below are from one run. They do not
depend much on speed; the latencies do.

## One partition's processor paused on all its replicas

| design | reads | refused or stale | falsely fresh |
| --- | --- | --- | --- |
| a watermark for each partition (the product) | 5,200 | 48, all in the paused partition | 0 |
| global minimum | 5,200 | 4,600 | 0 |
| global minimum that ignores the partition | 5,200 | 0 | 46 of that partition's 52 |

The bound rose to 13.1 s. `/v1/status` listed exactly one partition above the budget: 531, stage `processor`.

## Index commits of 3 s

| fault and design | reads | stale | falsely fresh | highest bound | replay permits of nodes 1, 2, 3 |
| --- | --- | --- | --- | --- | --- |
| node 1, the product | 7,200 | 0 | 0 | 655 ms | 0, 0.65, 0.70 |
| all nodes, the product | 5,000 | 4,400 | 0 | 6,023 ms | 0, 0, 0 |
| all nodes, watermark before the index | 5,000 | 0 | 4,200 | 642 ms | not measured |

The bound reaches twice the commit time, since an event can just miss a commit. The status named `index` for every
partition, and the replays' `hold_reason` was `node 1: no slack in the freshness budget`. The watermark before the index
is that of one sampled partition.

## What broke first

| run | result | cause |
| --- | --- | --- |
| 1 | No decision was fresh, with no fault. Commands timed out. | The sweep of expired rows took 8 rows for each view and replica every 100 ms: 65% of the event loop's samples. It now follows the row count. |
| 2, with that fix | The paused partition made 25 other probed partitions stale. The status showed most partitions above the budget, mostly at `processor`. | Every tick gives each replica a watermark to pass on, but a cycle of the live scheduler had a fixed budget of 1,024 units, and 256 for late replicas. Once 2,000 replicas were late, they stayed late. |
| 3 | The tables above. | The budget grows with the number of waiting replicas. Housekeeping runs every 10 ticks instead of every 100 ms, reports are polled less often, and views find a replica by hash. Fitness is sampled outside the frame path. These went in together, so their separate gains are unknown. |

**Miss.** In run 3 the checked load itself missed its targets, also with no fault: 100,033 of 162,000 decisions were not
fresh (75,456 of them answered after 50 ms), the longest acknowledgment gap was 12 s, and 6,216 of 810,000 writes were
refused or unsent, with the generator up to 10.8 s late. The checker found no violation. The tick is 40 ms at this replica
count, and the CPUs were oversubscribed; we did not separate the two.

## After folding once

With [shared builds](fold-once.md), the drill failed "other replicas answer" in 2 of 3 runs, with no false bound. Every build status and task end
visited all 2,000 replicas of a view, which took 31% of the event loop. Above 256 replicas, the events of one tick now share a pass. The drill then passed 3
of 3 runs on another 8-core machine; the two builds were not alternated. The loop is still overloaded at this density, which is 33 times the design's:
103,000 to 121,000 of 162,000 decisions were not fresh. No write was refused, and the longest acknowledgment gap was 2.4 s.
