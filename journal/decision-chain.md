# The chain of a decision with `write`

**Problem.** On twelve two-core machines, 10.5% of such decisions took over 100 ms, with a median of 41. An unhedged echo of three nodes was that late 0.018% of the time.
So the tail was ours, and not the hypervisor's, as [we had assumed](paced-cluster.md#decisions-with-write).

## Where the time went

`decision_wait_seconds` now times each step. These are 22f4b34c's, in ms. A percentile is the upper bound of its bucket.

| step | mean | p99 | p99.9 |
| --- | --- | --- | --- |
| The loop's queue | 2.3 | 64 | 128 |
| Until the append | 6.0 | 16 | 32 |
| Until the commit | 20.1 | 128 | 256 |
| of which the leader's sync; the follower's part | 3.5; 10.0 | 64; 32 | 128; 64 |
| Until the index has the position | 2.7 | 64 | 128 |
| Loading the row | 0 | | |

A kernel trace showed that the disks took 0.3 to 3 ms at p99. The 64 ms of a sync were its callback's wait for the loop.
Once or twice a second a loop did not sleep for 35 to 300 ms, since it shared its CPUs with the network's tunnel and, in a quarter of the cases, a young collection.
The loop ran callbacks in their order of arrival, and its duty cycle after them. So each of a decision's six passes waited for the whole backlog.

## Changes

| change | why |
| --- | --- |
| On a loop that is behind, later steps of decisions overtake new decisions, and those overtake the rest. | A decision waits for a backlog once. Each lead is finite, so nothing starves. A loop that is on time keeps its order, and so its batches. |
| An entry leaves before its leader has synced it. | One sync in the chain instead of two, and no wait for the leader's disk. The leader's next flush syncs it, so there is no further sync. |
| The leader serves a commit at once, and two followers commit what both have synced. | A follower now learns of a commit a flush after its reply. Without the second rule, a leader's failure would leave sessions without a replica until the election. |
| Replies that miss their flush's frames leave at the end of their sync. | The frames then need not wait 16 ms for a slow sync. |
| Urgent flushes follow a grid of cluster time, in three phases by node. | A late flush no longer delays all later ones, and no follower flushes just before its leader's frame arrives. |
| No position is shed before an overload has lasted 400 ms. | One burst started the clients' limits, which then shed ten times as many decisions. |
| A first read queues with its write. | It used to run at once, and 0.7% timed out while their writes were still queued. |

**In the simulator,** with three paced nodes, 1 to 2 ms for a transit and 0.2 to 3 ms for a sync; median and p99 in ms:

| added to each sync | before | overlapping syncs | also the grid |
| --- | --- | --- | --- |
| nothing | 17.0; 25.9 | 18.8; 25.9 | 14.4; 21.8 |
| 2 ms | 21.0; 31.8 | 18.9; 26.5 | 16.9; 22.4 |
| 6 ms | 29.8; 37.0 | 22.7; 29.7 | 20.7; 26.1 |
| 150 ms on one node | 20.7; 30.9 | 20.4; 27.5 | 17.3; 27.3 |
| nothing, and unpaced | 10.4; 14.0 | 8.7; 11.7 | 8.8; 11.7 |

The first row got worse before the grid, since the nodes happened to flush together. With syncs above 4 ms, a node sends twice as many frames.

## On twelve two-core machines

Each row is one run. The last two had a timeout of 90 ms, and also the client's fallback, so a decision that got no position in time is listed apart. Other changes landed in between.

| build | node's total, mean | decision p50 | late, % | timely without a position, % |
| --- | --- | --- | --- | --- |
| 22f4b34c | 29 | 41 | 10.5 | |
| e5696989, with the changes above; quiet generators | 18 | 33 | 3.0 | |
| a2c7e65c | 17 | 28 | 1.2 | 3.6 |
| d3c12245, with the changes below | | 29 | 0.38 | 1.6 |

After the first changes, the tail was the one wait at the entrance: 1 to 2% of the writes queued for over 32 ms. Two thirds of the loop's work belongs to decisions, so only the rest can absorb a shortage of CPU time.

| change | why |
| --- | --- |
| New decisions overtake other work by 150 ms instead of 50. | That defers three times as much. |
| A backlog stretches the time between flushes, up to 20 ms. | With their priority, flushes kept their rate on a saturated loop. Before, they had become rarer by waiting. |
| The collector's workers have the compiler's low priority. | During an old collection, the loop waited 0.46 of its time for a CPU. |
| A paced tick leaves a follower's few records for up to three intervals. | Batches of about six records cost 2.7 µs a record, and large ones 1.2. A read still applies them first. |
| A follower sends no reply for a new commit index alone. | The leader rarely needs it now, and then asks. |

These five were not measured one by one. A rotation of them on a shared host was lost in its noise.

## On six cores

Three nodes at load factor 7 with `--decide`, on a quiet machine; three runs of each, with 252,000 decisions. The variants were switches in one build.

| variant | late | p50, ms | loop's CPU | a node's total: mean; p99.9 | replay |
| --- | --- | --- | --- | --- | --- |
| No overtaking, overlap, stretching or deferred batches | 25,286; 5,777; 22,638 | 32-38 | 0.92 | 28-33; 128-256 | 4.7-4.8x |
| With them, and an urgent flush every 4 ms | 1,120; 89; 573 | 18-19 | 0.90 | 11-12; 32-64 | 3.6-4.6x |
| **Every 10 ms** | 0; 0; 356 | 21-22 | 0.79-0.82 | 15-16; 32-64 | 4.3-4.9x |

The high record rate had kept the pacing interval at 24 ms, and with it the urgent flushes at 4. They now follow the load alone.
**The factor is not held,** since the replays stay below 5x. Admission sees the lateness of ticks, and a cap of 5.2x cannot make up for a pause.

At factor 1 without `--decide`, context age p99.9 was 49, 47 and 53 ms, beside 54, 49 and 52 for 0.4.0.

## Packets on eight-core machines

At 415,000 events and 83,000 decisions a second, d3c12245 had 18% late. The network's tunnel was saturated, and a node sent 9,500 frames a second to its peers. By the profile, about half were the polls of fallback reads.
Above a load of 0.7, polls now share the urgent flushes. Frames also wait a whole period for their sync, instead of 4 ms. In the simulator, with syncs of 6 to 9 ms, that halves the frames and adds 2.4 ms to the median.
Leaving late replies to the next flush would halve them for slower disks too, but added 9 ms.

One frame for all of a node's shards would divide the rest by up to six. It was not built: each shard has its own link, clock readings and heartbeats.

## The constants that remain

Pacing was to replace the constants of `FlushPacer` and `NodeQueues`, but its law sees only one loop's load. They were kept, without a run:

| constant | what the load does not show |
| --- | --- |
| The pause after a flush with many frames | The receivers' and the network's work. A light node of a large cluster would send frames until its loop had a load of 0.6. |
| A producer's linger by node count | The producer's own CPU time, while the nodes are idle or run 0.4.0. |

## Rejected by calculation

| idea | why not |
| --- | --- |
| A follower syncs and replies at once. | At an equal number of frames, the leader's wait doubles, and the sum stays. |
| The client writes to all three replicas. | Three times the clients' packets, which are already a quarter of the loop's time and most of the tunnel's. |
| Load the row during the sync. | A node loaded under ten rows a second. |
| Only one follower gets the urgent frame. | It saves 2 of about 8 frames, and loses the faster of two followers. |

**Tests.** `DecisionLatencyTest`, `FollowersCommitTest` and `NodeLoopOrderTest`, with `scripts/mutate followers-commit pacing read-admission`.
