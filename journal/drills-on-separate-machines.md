# Drills on separate machines

**Problem.** The [drills](fault-drills.md) had run only on one large machine, without TLS. On 2-core machines, an overload caused
elections, a restart beside a dead node caused hundreds of them, and an upgrade made 1.5% of the decisions late.

## Method

Three nodes each had a virtual machine with 2 AMD EPYC cores and 8 GiB, and the drill one with 4 cores. TLS and tokens were on. There
were two such sets. The network is a tunnel that uses the nodes' cores, and the machines' speeds differ. Every run had a new cluster
with 300,000 events of history, and `bench/drills/run.py DRILL --url` with the checked load. A fixed script on each node stopped and
started the process and changed its disk. Each figure is one run. Other work changed the builds between runs, so a difference is not
one change's own gain.

## Results

| drill | result |
| --- | --- |
| `full-id-table` | Passed twice. No partition waited over 3.3 s for an acknowledgment. 7 to 8% of the decisions were not fresh, in seconds-long bursts; the generator was up to 1.5 s late, and the cause was not isolated. |
| `paced-overload` | Passed three times. At 2 and 10 times the peak of 11,700 events/s, goodput was 91 to 93% of it, with no election and no late decision. |
| `write-overload` | [Failed at first](#overload). In four later runs, goodput was 83 to 115% of peaks of 77,000 to 95,000 events/s. Three had no election. **Miss:** the last had 9 within 2 s, and the cause was not isolated. |
| `slow-clients` | Passed twice. With 4,300 idle connections, no decision was late. **Miss:** while 100 connections each requested 20,000 keys, 6,663 and 1,165 were. |
| `stalled-source` | Only the partition's 12 keys were stale over HTTP, and the Java sources lagged only in it. All 200 keys of the Kafka source were stale. One run had [violations](#a-fast-producer-clock). |
| `dead-peer` | Passed once before and twice after the [changes](#a-restart-beside-a-dead-node). In two more runs, also without a violation, the load ended before the last fault. |
| `upgrade` | Upgrade, rollback and finalizing worked, and no write was refused. **Miss:** [some decisions are late](#upgrades). |
| `backup` | Passed twice. Each of the three Java decision clients and the HTTP session was refused once, and went on. Under full load, the restored nodes were ready 47 and 54 s after they stopped; idle, after 22 and 19 s. |

`freshpipe status` and the dashboard named the dead node, the blocked producers and the id limit. Prometheus, with the shipped rules,
had `NodeDown`, `ProducerBlocked`, `SourceBehind` and `WatermarkOverBudget` pending. Only `ProducerBlocked` was seen firing, since the
other checks came before their alerts' delays. `IngestDelayed` was pending with no fault: 1% of events up to a day late make a mean
of 76 s. A record now counts with at most 5 minutes.

## Overload

The first run had 125 elections and transfers. Each node had 2 MiB of HTTP writes in progress, so a replica could get 100,000 records at
once, and its event loop stalled past the election timeout. With 256 KiB a core, the next run had none, the peak went from 99,000 to 95,000
events/s, and the checked load's slowest acknowledgment from 1.5 to 0.6 s. Overloads through the Java client and Kafka were not run.

The drill itself was wrong in three ways. It asked the 60 partitions in turn, which took up to 13 s over TLS and counted as a commit gap.
It ran `status` after the overload, although a producer stays listed for only 10 s. And it expected a blocked producer in a phase in
which requests may only wait. It now samples concurrently, and reads the reports during a phase with four times the connections.
That check passed in one run of `write-overload`; `paced-overload` has not run with it.

## A restart beside a dead node

Each cell has the seconds from the stop until the node listens, and until every partition has taken a write. The load is 0.4 times the
nominal one.

| build | clean restart | both survivors killed | old disk | empty disk |
| --- | --- | --- | --- | --- |
| before | 8.7, 12.7 | 8.4, 18.8 | 10.4, 26.5 | 5.9, 12.5 |
| changes 1 and 2, with a profiler | 8.4, 11.5 | 8.8, 22.2 | 11.1, 35.4 | 8.2, 31.7 |
| the same, with less inlining and C2 at nice 8 instead | 6.6, 8.9 | 9.1, 21.5 | 8.0, 26.9 | 4.6, 25.7 |
| changes 1 to 4 | 8.8, 11.6 | 9.4, 21.3 | 9.6, 18.1 | 7.0, 15.2 |
| the same, with less inlining | 7.4, 11.7 | 8.0, 23.9 | 8.4, 17.3 | 5.7, 13.6 |
| changes 1 to 5, and no pre-touched heap | 7.5, 12.3 | 7.6, 17.8 | 3.4, 7.9 | 3.1, 13.3 |

1. **A committed pair keeps its leader** until the other voter is down. The cold follower answered late, so the leader failed check-quorum:
   the old disk caused about 300 elections for 61 groups. No other leader can be elected without this one's vote. At first, this kept
   `recover` from finding a blocked group for 10 s, which the simulator's `LOST_PAIR_VOTER` showed.
2. **A worker adds the unsealed entries' ids.** That had stalled the event loop again and again for 10 s.
3. **Urgent history copies have the share of 256 jobs.** Changes 1 and 2 ended the elections but not the outage: a few copies shared the
   workers equally with 60 view builds and id loads. A follower now also loads its ids only once it has caught up.
4. **A pair's leader ignores a slow link.** Its only peer was the cold node, so it judged its own link slow, and handed over to that node.
5. **A leader's id load is urgent too.**

**Miss:** only the old disk is clearly faster. Writes resume 4 to 10 s after the node listens. Its CPUs are saturated then, and the JIT
compilers took 14 of 33 CPU-seconds in one profile. Beside a dead node, a replica must also copy all history that it lacks before it
acknowledges, so with an empty disk the outage grows with the history. The dead node's machine refused connections; a silent one was not run.

## Upgrades

Nine restarts ran at the nominal load with three replays. Each stop was requested as soon as the previous node was ready.

| run | decisions | late in the first 30 s | late afterwards |
| --- | --- | --- | --- |
| control, with no restart | 540,721 | 136 | 0 |
| upgrade | 540,509 | 190 | 7,938 |
| 30 s between nodes, five stops | 540,253 | 221 | 110 |
| a stop waits until each peer's compilers have once been idle | 1,295,012 | 697 | 50 in the restarts, and 1,345 after them |
| a stop waits while a peer's compilers are busy (kept) | 1,295,692 | 7 | 43 |
| the same, on a later build | 1,297,293 | 512 | 54 |
| control, on that build | 1,297,734 | 649 | 0 |

The controls show that a new cluster is late while it warms up, and not afterwards. A restarted node's C2 compiler took 0.6 core for a
minute, of which 40 s came after the node was ready. Nearly all late decisions followed a stop that left such a node with half of the load.

| option | verdict |
| --- | --- |
| A pause in the manual | It worked, but an orchestrator waits only for readiness. |
| `/readyz` fails until the node is warm | Not built. After a restart of all nodes, a load balancer would have no target for a minute. |
| The warm-up ends for good at the first idle interval | A node that idled before its first load counted as warm, so the first stop did not wait. |
| Heartbeats say whether the compilers were busy for a third of the last 4 s (kept) | A stop takes up to 45 s. |

**Miss:** about 1 decision in 25,000 is still late. In the run with 43, each took 50 to 66 ms, 2 to 13 s after an exit, while two nodes
carried all reads and the replays. Of the 1,345, 473 came with a 266 ms stall of the generator, and the nodes showed no stall for the rest.
The later runs gave the generator a pre-touched heap.

## A fast producer clock

One `stalled-source` run had 20 `FALSE_EVENT_TIME_BOUND` violations; the ten that were printed exceeded the checker's tolerance of 10 ms
by up to 6 ms. The machines' clocks are not synchronized, and 17 minutes later the generator's was 22, 48 and 64 ms ahead of the nodes'. A fast
producer clock understates a [declared source](../docs/declared-sources.md)'s age by its error. With the generator's clock set to the
nodes' median, three runs of the same build had no violation.
