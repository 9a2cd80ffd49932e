# Cold replicas

## Problem

The two card versions do not fit in `memory_limit` together, so about half of the new bases were on disk at a promotion, a random half on each node.
On twelve machines, 10 to 13% of the next 10 s of decisions were late. A restarted node likewise took reads and leaderships as soon as it was ready, with about 2 GiB still on disk.

## Design

| part | rule |
| --- | --- |
| What stays in memory | The price of a base is multiplied by 4 for each rank of the node among the partition's replicas. Inactive bases now displace each other too. |
| What clients know | An answer has three bits, one for each rank at which a quarter of the shard's bases of that version are on disk. One answer so describes all of a node's partitions. |
| What clients do | Among equally healthy replicas, they take a warm one unless it is saturated. They hedge to a cold one only once a read is overdue. A mark lasts 1 s. |
| Restarts | Active bases load as `RECOVERY` work, three at a time, from the moment that their partition joins. Before, they waited for the whole recovery, and then loaded one in each housekeeping, within the allowance. |
| Leadership | A replica whose active rows are not warm yields to one whose rows are. A loaded node whose JIT compilers are still busy marks all ranks, and defers its leaderships. |

Rows loaded from disk for 300 reads of different keys, in `ColdReplicaTest`:

| case | node's changes alone | with the client's |
| --- | --- | --- |
| After a promotion, with memory for about 1.5 versions | 144 | at most 3 |
| One of three nodes has restarted, and is the client's first choice | 297 | at most 4 |

On 100 machines with the live keys, the 10 s of a card promotion then had 1.36% late decisions, beside 0.73% for a hedged echo. That is one run, which also had the pacing interval.

## Options

| option | why not |
| --- | --- |
| A cold replica refuses the read | It cannot know whether the client reaches a warm one. A refusal also costs a round trip for most reads: a client reads each of 2,000 partitions about once in 3 s, so it cannot learn them one by one. |
| Residency in the routing table | Each loaded base would be a metadata version, for every node and client. |
| Evict the active version from one replica, to make room | A review's prototype of that swap was ninefold better, and worse on saturated loops. It is needed only if under a third of the new version fits, and an operator may compare versions for days before promoting. |
| Load a base before its chains are folded | A restart is bound by CPU time, so the overlap gains little. |

## The benchmark

A fold of the seeded history builds the template's keys, so after a promotion the live load read absent rows. The partitions that `--replayed-percent` has finished now have the live keys.
Later versions still do not: all partitions share one history through hard links, and one for each would take 1.9 TB a node.

## Promotions at full size

In the [15-minute run](paced-cluster.md), the four generators with the lowest floors made 116,000 decisions in 10 s. Around the two card promotions, 499 and 55 were late, or 0.43 and 0.05%, and almost none in the 7 s before each.
A node read 50 to 170 rows from disk, and had all active bases in memory within 20 s. So the swap stays unbuilt.

## Promotions and decisions with `write`

On twelve machines with `--decide`, one merchant promotion with its drop made 2,900 decisions late in 2 s. Few rows were loaded. But leaders [refused every client's decisions](bugs/clients-and-sessions/decision-stored-after-view-removal.md) after the promotion, and again after the drop, until it had fetched the catalog.
`ViewRemovals` now does so only if a name of an active version is gone, or if the decision names a version. In the simulator, the first decision after both commands takes no longer than another.
A [burst of leaderships](leadership-under-load.md#returns) hit the same seconds, so the two causes' shares are unknown.
