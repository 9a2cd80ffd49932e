# Regions

## Problem

A lost region meant a manual restore. A review stretched 0.4.0 over round trips of 10 and 70 ms: it lost nothing, but a far leader made a decision take 274 ms, and a far `session` read took 80 ms.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where the order lives | One list in the metadata. Each node sorts a placement's voters by it (`ZoneLayout`). | The planner rewrites each `Placement.target`. That changes every epoch, which appends a membership entry and restarts a split, and `none` would have to balance again. |
| Keeping leaders out of the far region | An unlisted zone advertises no spare leaderships, and a listed one has room for all. | The usual half: a shutdown of the first zone then sent half of its leaderships to the far one. |
| Distance and a slow link | A remote link's shortest round trip since the order changed is subtracted from its samples. | Without it, a far zone could not be made the leader, since it always had the slowest link. A sliding minimum would turn a node's slow interface into distance, and return its leaderships. |
| A far read's second clock | Another machine of its zone. The client contacts both every 125 ms for a minute after a read, since it needs a reading from before the proof. | The other replicas, which are 70 ms away. With only a request beside each read, a client that reads every few seconds has no baseline, and waits for them anyway. |
| Which zone is near | The client measures each zone's shortest round trip, and adds it to a replica's penalty. | Only its `zone` setting, which cannot rank the other two. |
| Seals, merges and replays | Each zone does its own while leader zones are set. | Copies only beyond a measured distance: a second concept, and the follower zones have the CPU time to spare. |

A single machine in the far region cannot answer locally. Its client may share that machine, and a suspension would stop both clocks.

**Tests.** `RegionsTest`, the simulator's `REGIONS`, `LeaderZonesIntegrationTest`, and `scripts/mutate regions`.
