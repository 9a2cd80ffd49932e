# One heartbeat for each link

## Problem

In every 10 ms tick, each group sent an append to each follower and got a reply. Each of those made a claim, a log watermark and an
empty index batch. An idle node with 60 replicas handled 8,000 Raft messages and 6,800 empty batches a second.

## Design

A frame with Raft messages ends with one `Heartbeat`, and a tick sends one on each link. It repeats, with that frame's echo, the
sender's last append or reply in every shared group. Receiving it visits no group. A read takes the new proof through its own
replica's stages on demand, and a quiescent replica gets a tick every 50 ms. Each rule is a mutation in `scripts/mutations/heartbeat.toml`.

| rule | without it |
| --- | --- |
| A gap in the heartbeats' sequence detaches every group that has no message in that frame. | A lost append's older `lastIndex` is claimed with a new echo. |
| The gap count is sent back, and detaches the other side too. | The leader never repeats its append, and the follower goes stale. |
| A leader announces a new last index even if it cannot send the entries, and sends `Detach` if the follower needs a snapshot. | The old index is claimed after later entries were accepted. |
| A leader or follower that leaves its role sends `Detach`. | Its node's heartbeats confirm a term that has ended. |
| A follower attaches only if it and the leader are a majority. | A learner accepts an isolated leader's claim. |

The first version never stored the announced index, so it sent no `Detach`. The simulator found false watermarks in 4 of 200 seeds.

## Measurements

Three nodes on a shared 32-core machine, with `kestrel.yaml`, sparse rows and no replay. CPU is in cores a node, without the compiler:
10 s after 20 s of warm-up, and 5 s of idleness after the load. Other work kept the load average at 6 to 20 in the first table, and at
20 to 97 in the others. Equal runs differ by up to 35%. 42ce57c ran with its own generator, whose arrivals are evenly spaced.

| three alternating runs | 42ce57c | both changes, and all others up to 1645f7e |
| --- | --- | --- |
| idle, event loop | 0.118, 0.107, 0.146 | 0.051, 0.049, 0.051 |
| idle, process, which still seals the load's records | 0.192, 0.165, 0.242 | 0.120, 0.115, 0.112 |
| nominal load, event loop | 0.67, 0.70, 0.72 | 0.69, 0.63, 0.67 |
| nominal load, process | 1.08, 1.13, 1.07 | 1.11, 1.01, 1.04 |
| context age p50, ms | 6, 6, 8 | 6, 4, 4 |
| acknowledgment p50, ms | 5.7, 6.0, 10.4 | 6.3, 4.7, 4.8 |

| change | idle event loop before | after |
| --- | --- | --- |
| Shared heartbeat, and 50 ms ticks for quiescent replicas | 0.126, 0.119 | 0.074 to 0.099 |
| A node's tick is 25 ms after 5 s with no traffic | 0.082 to 0.095 | 0.049 to 0.051 |

**The CPU at the nominal load did not fall measurably.** Nearly every partition has a record in every tick, so there were few heartbeats
to save. Three nodes also flush as fast as their syncs allow, so time saved becomes more and smaller flushes. In one profile Raft's own
steps were about 18% of the event loop, system calls 21%, the processor and index 19%, and reads 6%.

| minimum flush interval | process | WAL thread | acknowledgment p50, ms |
| --- | --- | --- | --- |
| about 1 ms, kept | 1.07, 1.12 | 0.17, 0.18 | 6.0, 6.4 |
| 2.5 ms | 0.98, 0.89 | 0.11, 0.11 | 8.3, in the second run |
| 4 ms | 0.88, 0.89 | 0.10, 0.11 | 12.8, 14.9 |

That trades latency for CPU on a cluster that has CPU to spare, and larger clusters have such intervals already.
[The cost of a flush](cost-of-a-flush.md) later made that trade for loaded nodes.

## Wrong guesses

- The longer idle tick first gained nothing on real nodes, although its simulated test passed. Any pending Raft message counted as
  activity, and each seal causes a status reply for 90 s after a load.
- Admission ignores stalled logs while they are a minority. Counted among only the replicas of one tick, one stalled log was a majority,
  and stopped all replay.

## Transfers for a faster link

Counting transfers by reason showed 10 to 60 `faster_link` transfers for each of 12 equal machines in 4 minutes, with no fault. Two
250 ms windows above 40 ms were enough. Now three must be, and their excess over 40 ms must sum to 200 ms: about 1 s at 120 ms, or 5 s
at 50 ms. Summing for each link was wrong: the links crossed the threshold at different instants, so the first transfer missed the
preferred successor and a second followed. `SlowLeaderTest` covers the rule; its effect on separate machines was not measured here.
