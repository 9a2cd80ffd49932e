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

### A rule without a gain

An answer never waited for a clock that was farther than any node which its read had asked. No test failed without that rule, so 36 simulated cases compared far reads with and without it: four staleness limits, three rates and three lags, each beside decisions with `write`.
The medians were equal in 35. The rule decided almost only a new client's first reads, and some of those took 81 to 88 ms with it, and 70 without. It was removed.

## Repairs

A repair must cross the link, and admission guarantees it 8 MB/s on each node; a copy that a replica needs to serve has no limit. `TransferWindow` sizes each read from another zone by its delay above the shortest.
Many copies still use the spare bandwidth, but keep the queue short. These are from a model of one queue, with 60 copies on 1 Gbit/s and 10 ms:

| rule | time with a queue over 20 ms |
| --- | --- |
| From 16 KiB; grow by a quarter; halve after three slow reads | 10%, in the one of six cases that failed |
| Grow by what adds 5 ms to a full queue | 1.6% |
| Also pause after a slow read | 30%: the empty queue let every window grow |
| **From 8 KiB, no pause, and halve after two** | 0.4% |
| From 16 KiB, and halve after one | None, but a peer that pauses in a tenth of its reads gets 2 MB/s instead of 12 at 70 ms. |

A configured rate was rejected, since no default fits both 40 Mbit/s and 10 Gbit/s.

`region-copies` ran once, on three CPUs and links of 40 Mbit/s. The longest wait in a link's queue was 12 ms beside replays, and 91 and 60 ms beside the two repairs. A follower's catch-up from the log has no such window, and may be the cause. There was no run without the window.

## Separate machines

Nine two-core nodes and three generators, `kestrel.yaml` at factor 0.5 with replays, one run. East-1 lost power, two regions were cut off with their clients in turn, and the order changed.

| figure | result |
| --- | --- |
| Violations; refused writes | 0; 0 |
| East-2's longest gap between acknowledgments | 1.43 s |
| West's read p50, over the whole run | 4.9 ms |
| East-2's decisions that were shed or over 100 ms, without east-1 | 75 to 90%, until 40 s after its restart |
| West's late reads | 15 to 20% for 20 s of east-1's restart, for an unknown reason; and all for 8 s after its own return |
| Replay | 3.17 times the live rate, since each zone folds by itself |

**A wrong guess.** The simulator showed a p50 under 100 ms after the loss, but with few decisions in flight. On the machines, 65,163 of the 76,047 failed decisions were shed by their own client: 70 ms of commit looked like a standing queue.
`DecisionAdmission` now subtracts a round trip that is as long as that to the farthest region.

Afterwards, the first two phases of `region-faults` had a typical decision of 78 ms without east-1, and 178 failures in those 30 s, the election included. [The manual](../docs/regions.md#measured) has that run. The load and the machine differed, so this is not the change's own gain.

**Tests.** `TransferWindowTest`, `RegionsTest`, the simulator's `REGIONS` (with replays and backfills, and in one of seven seeds with erasures and an added key), `LeaderZonesIntegrationTest`, and `scripts/mutate regions`.

## Separate machines, after the fix

The question is whether decisions with `write` stay timely without the leading region, and why the far region's reads were late beside a restart. It needs a power loss and real links, so the set-up is the same as above.

| figure, at 8f7b1f75 | result |
| --- | --- |
| Violations; refused writes | 0; 0 |
| East-2's first acknowledgment after east-1's power loss; after its isolation | 0.8; 0.6 s |
| The slowest acknowledgment after each | 3.4; 6.0 s |
| East-2's decisions that were shed or over 100 ms, in each 5 s without east-1 | 25 to 86% |
| West's read p50 | 4.4 ms |
| West's late reads | 15 to 48% for 20 s of east-1's restart, and for the 30 s after the order changed |

All elections ended within 0.7 s. The slowest writes were those of a few partitions whose far follower needed a snapshot, and first asked the lost peer for history. A follower now keeps its last seal until its peer has the entries.
