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
Once or twice a second a loop did not sleep for 35 to 300 ms, since it shared its CPUs with the network's tunnel and, in a third of the cases, a young collection.
The loop ran callbacks in their order of arrival, and its duty cycle after them. So each of a decision's six passes waited for the whole backlog.

## Changes

| change | why |
| --- | --- |
| On a loop that is behind, later steps of decisions overtake new decisions, and those overtake the rest. | A decision waits for a backlog once. Each lead is finite, so nothing starves. A loop that is on time keeps its order, and so its batches. |
| An entry leaves before its leader has synced it. | One sync in the chain instead of two, and no wait for the leader's disk. The leader's next flush syncs it, so there is no further sync. |
| The leader serves a commit at once, and two followers commit what both have synced. | A follower now learns of a commit a flush after its reply. Without the second rule, a leader's failure would leave sessions without a replica until the election. |
| Replies that miss their flush's frames leave at the end of their sync. | The frames wait 4 ms for a sync, no longer 16. |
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

## Rejected by calculation

| idea | why not |
| --- | --- |
| A follower syncs and replies at once. | At an equal number of frames, the leader's wait doubles, and the sum stays. |
| The client writes to all three replicas. | Three times the clients' packets, which are already a quarter of the loop's time and most of the tunnel's. |
| Load the row during the sync. | A node loaded under ten rows a second. |
| Only one follower gets the urgent frame. | It saves 2 of about 8 frames, and loses the faster of two followers. |

**Tests.** `DecisionLatencyTest`, `FollowersCommitTest` and `NodeLoopOrderTest`, with `scripts/mutate followers-commit pacing read-admission`.
