# Fault drills on real processes

**Problem.** The simulator has no real disk, heap, CPU limit or process start. The drills in `bench/drills/` run node
processes under `kestrel.yaml` at the per-node rates, with three replays and the checker.

**Conditions.** Three nodes shared 6 CPUs, with 300,000 events of history unless noted. Other work shared those CPUs and
the disk, with a load average of 20 to 140 on 32 CPUs. Each figure is from one run, and latencies are upper limits. A
decision is *late* if it is answered more than 50 ms after it was due, which counts as not fresh.

No drill found a lost write, a false bound or a wrong value. The one violation was `UNREADABLE`, in the first overload
run.

## What broke

| symptom | cause | change |
| --- | --- | --- |
| After 20x load on a 384 MiB heap, 34 of 60 replicas on each node stayed stale with no traffic. | Followers refused entries at the same limit as leaders, so admitted entries never committed. Recent ids expired by the log's time, which stands still while writes are refused, so the table never emptied. | Leaders stop at 96% of each limit, or when no quorum has room. Cluster time expires ids too. `OverloadTest` covers a full table. |
| Ids took 196 MB against a limit of 161 MB. | A sweep rebuilt each shard at half load, which grows a full shard by 60%. | A sweep never grows a shard. |
| Nodes with a 256 MiB heap ran out of memory at 3x load. | Ids and unsealed entries could take 60% of the whole heap. | Their shares are of the heap above 128 MiB. The same drill then passed. |
| The status gave no reason while a node's disk was full. | `blocked_reason` covered only reads. | It names a stalled WAL and each memory limit. |
| 100 HTTP clients that read no answers took a 512 MiB heap to 508 MiB, and that node went stale until they left. | Pending keys and unsent answers were limited only by the connection count. | Both have limits. The drill was not run again. |
| 2,000 partitions starved the stages. | See [failures-at-scale.md](failures-at-scale.md). | |

Reading the id table's code showed one more gap: a history lookup could let the table evict a copy that was just too new
to be among the lookup's candidates. The horizon now rises first. No run had shown it.

## One node at a time

Pause, cut-off, each slow stage, kill, empty disk and old disk, in one run. Target: every decision fresh, and
acknowledgments within 1 s.

| run | load average | decisions | not fresh | longest acknowledgment gap | refused writes |
| --- | --- | --- | --- | --- | --- |
| `bench --fault`, before the changes above | 20 to 30 | 243,000 | 31 | 444 ms | 0 |
| `one-node` | 60 to 70 | 270,000 | 3,839, all late | 509 ms | 0 |
| `one-node` again | 40 to 60 | 270,000 | 443, all late | 475 ms | 0 |

**Miss:** not every decision was fresh. In the first run, the 31 took 51 to 61 ms: 2 when the paused node resumed, and 29
while a restarted node rebuilt its views on the shared CPUs. That run's restarts took 8.2 s with the disk, 10.4 s with an
empty one and 11.0 s with an old one. In the second, 116 were late in the 7 s before any fault. In the third, 323
were, and then 95 in the pause, 1 with the slow processor, 21 with the old disk, 3 afterwards, and none in the other
five faults.

## Damaged disks and restarts

| fault | until ready |
| --- | --- |
| a corrupted WAL file | 17.7 s |
| all 260 checkpoints and 69 segments of a node corrupted | 25.4 s |
| all nodes killed at once | 28.5 s; acknowledgments resumed after 15.8 s |
| fdatasync fails with EIO | the node exited within 0.7 s; 34.5 s |
| a write fails with EFBIG | the node exited within 0.5 s; 19.0 s |

With 8 million events of history over the per-node keys (18.6 million records and 689 MiB on each node, 387 MiB of rows),
at a load average above 110:

| figure | target | measured |
| --- | --- | --- |
| restart with its disk, to serving | 30 s | 26.5 s |
| emptied node, to serving | 60 s | 45.2 s |
| history copied back | half of 482 MiB/s | 17.8 MiB/s: **miss** |

The copy shared its workers and the CPUs with the rebuild of the views, which is the likely limit; we did not profile it.
Of 234,000 decisions, 5,864 were late and 6 found no replica in time. Real history is thousands of times longer, and the
two times depend on checkpoints there.

## Membership

| step | until replicas and leaders were balanced | leaders on each node |
| --- | --- | --- |
| add a fourth node | 15.4 s | 14, 15, 15, 16 |
| a node dies (60 s replacement delay) | 70.2 s | 20, 21, 19 |
| add one node and drain another | 16.1 s | 20, 21, 19 |
| restart each in turn | 20 to 22 s each | 20, 20, 20 |

No write was refused, and the longest gap was 969 ms. Of 396,000 decisions, 24,820 were late, most while a second drill
used the same CPUs. The drill's first version expected replica counts within 3 of the mean and never settled, at 46, 47,
47 and 40. The planner tolerates 10% by design, so the drill now does too.

On 7 nodes, two of the metadata group's voters were killed, and then the third. A write to 430 keys in the other
partitions took 0.39 s, although 71 of them needed an election first, and all 430 were then read fresh. The partitions
on those three nodes stopped until they were back, and 49 of the load's writes timed out after 30 s.

## Resources

| drill | result |
| --- | --- |
| 1 GiB free on one node, then on all | The logs went from 35,000 records a second to 22,000, the live rate. Backfill waited, and no write was refused. |
| one disk full | Its WAL ran on recycled files for 15 s, then stalled. It gave up all leaderships, and the longest acknowledgment took 355 ms. |
| all disks full | The WALs stalled after 41 s. Writes were `UNKNOWN`, and reads stale. Unsealed entries stayed under 280 MiB. All were ready 2.5 s after space was freed, with no restart, but 16,942 decisions were not fresh in the next minute. |
| 12 replays in 400 MiB of rows and a 512 MiB heap | Replays paused, then failed one by one with the reason. Rows stayed under 365 MiB, and no write was refused. |
| 3x load on a 256 MiB heap | Ids stopped at 51 MiB. Writes were `UNKNOWN` with the reason, all nodes stayed ready, and writes resumed by themselves 108 s later. Leaders moved to the last node with room (57, 0, 3). |
| 20x load on a 384 MiB heap, after the first change | No node exited, and a write was accepted at once afterwards. The generator was short of CPU and delivered a tenth of the events, so this run reached no limit. |

**Trade-off.** A full id table refused writes for up to 2 minutes; they are now [paced](live-path.md). Evicting early would break
the promise that a restamped resend counts once.

## On machines of their own

Each drill had an 8-core machine to itself, with the nodes on 6 cores. All but `memory` and `memory-growth` ran on
d888b16, one run each, and none found a broken promise. [history-copy.md](history-copy.md) has `restart-times`, which ran on e5c9011.

| drill | result |
| --- | --- |
| `one-node` | 0 of 270,000 decisions not fresh; longest acknowledgment gap 453 ms. An earlier run also had 0. |
| `failed-sync` | Exit within 0.4 s, ready after 11 to 12 s, 0 not fresh. |
| `membership` | Add 12.1 s, replace 68.6 s, drain 13.1 s. 213 of 396,000 late; 0 in an earlier run. |
| `corruption` | Ready after 12.4 s (WAL), 40.6 s (all files) and 18.3 s (all killed). A damaged segment waits until a peer has sealed its offsets. |
| `metadata-outage`, `full-disk`, `overload`, `slow-clients` | Passed. With slow clients, 0 decisions were late, but 2,083 in an earlier run. |
| `full-id-table` | **Failed** in both runs with the checks below: a partition committed no write for 59 and 55 s. Its other checks passed. |
| `scale` | **Failed** in two of three runs: with one slow index, 180 and 190 of 2,600 probe reads were stale. No bound was false. |

`full-id-table` used to wait for a full table. Writes are now slowed before that, so it checks instead that ids stay within
their share of the heap, that the load was slowed, and that a write is accepted afterwards. As before, `/v1/status` must
name recent event ids. One check is new: every partition commits a write at least every 10 s.

Its two runs were on 6282061, on a shared machine with the nodes on 8 cores. Ids peaked at 28.5 of 51 MiB, no decision was
late, and the checker found no violation. Of 1.89 million events, 13% were acknowledged. In the second run, 18 of 60 partitions
had a gap of 12 s or more, while 23 had none above 2 s. So pacing starved some partitions; the next section has the run after its fix. On d888b16,
without that check, the longest acknowledgment gap was 30 s, and 53 s in an earlier run.

In `scale`, 2,000 replicas saturate each node's event loop, and about three quarters of the load's decisions are not
fresh even with no fault. In one profile, 31% of the loop's samples were in `ViewManager.continueBuilds`, which passes over
all replicas whenever one build's status changes. That was not measured again.

## After release 0.1.0

Up to four jobs ran at once on an otherwise idle 32-vCPU machine with one disk. Each drill had 8 CPUs, with its nodes on 6. Each row
is one run. No checked load that finished had a violation; `write-overload` and `paced-overload` have no checker. `scale`,
`restart-times` and `metadata-outage` were not run.

| drill | commit | result |
| --- | --- | --- |
| `full-id-table` | 1fd8d22 | Passed. Every partition's longest commit gap was 1 s, and 0 decisions were not fresh. |
| `paced-overload` | 1fd8d22 | Passed. The peak was 12,552 events/s; 12,790 and 12,478 were accepted at 2 and 10 times that. |
| `write-overload` | 1fd8d22 | **Failed:** 40 elections in each overload phase. Peak 245,675 events/s, then 242,275 and 255,125. Sweeps of recent ids stalled the event loop for 105 to 142 ms. |
| `write-overload` | 463f78e | Passed, after 9940e38 kept a briefly busy loop from moving leaderships. Peak 306,200, then 320,150 and 313,900. |
| `overload` | 463f78e | Passed: a write was accepted at once afterwards. At 20x load, 99% of decisions were not fresh, and the generator was up to 20 s late. |
| `upgrade` | 1fd8d22 | **Failed:** 15 of 432,313 decisions were late, all within one second of node 2's first restart and answered by node 3. The cause is unknown. Its other checks passed. |
| `dead-peer` | 1fd8d22 | Passed. Ready after 8.0 s (clean restart), 11.7 s (both killed) and 8.1 s (empty disk). |
| `stalled-source` | 1fd8d22 | Passed. Over HTTP only the partition's 12 keys were stale; over Kafka all 200 were, and the status named the producer. |
| `memory` | 1fd8d22 | Passed, with 0 of 270,152 decisions not fresh and no refused write. |
| `one-node` | 1fd8d22 | Passed, with 0 of 270,406 not fresh. The longest acknowledgment gap was 473 ms. |
| `corruption` | 463f78e | Passed. Ready after 17.6 s (WAL), 19.9 s (bases and segments) and 25.6 s (all killed). 100 decisions were not fresh before any fault. |
| `failed-sync` | 463f78e | Passed. Exit within 0.5 s, ready after 12 s, 16 decisions late. |
| `slow-clients` | 463f78e | Passed, but 2,472 decisions were late and acknowledgments took up to 1.7 s while those clients were connected. |
| `full-disk` | 463f78e | **Aborted:** the drill raised on status code 503, which now accompanies an `UNKNOWN` write. |
| `full-disk` | 7085f72 | Passed, once the drill read that response's results. One full disk left every decision fresh. With all full, the nodes were ready 1.5 s after space was freed. |
| `membership` | 463f78e | **Not finished:** it waits for the 600 s replacement delay, and the run had a 330 s timeout. Adding a node took 15.9 s. Of 522,472 decisions, 2,246 were not fresh. |

## Every fault of one node or zone

`node-faults` and `zone-faults` ran once each on eea6158b, with the nodes and the generator on four CPUs of a busy machine. The three nodes had 0.4 of the nominal load, and the six 0.1.
Each fault lasted 8 s, and its figures include the recovery. Neither run had a violation or a refused write.

| fault | one node: late decisions; slowest write, ms | a zone of two |
| --- | --- | --- |
| none, right after the warm-up | 0; 109 | 823; 589 |
| pause | 8; 487 | 116; 769 |
| cut from the peers | 0; 471 | 42; 613 |
| cut from the clients | 0; 738 | 0; 681 |
| syncs of 2 s | 0; 105 | 0; 204 |
| 20% loss | 0; **1,351** | 2; 676 |
| a quarter of the CPU time | 0; 604 | 0; 689 |
| stalls of 250 ms each second | 0; 293 | 0; 350 |
| crash and restart | 12; 354 | 0; 460 |

Both drills fail, since a decision was late. The six JVMs were still compiling in the first phases. They have not run on quiet CPUs.
The slow write under loss began with the fault, and the node yielded 2.4 s later. The detector's window then still holds the segments from before the loss, which dilute its rate; the next step is a shorter one beside it.
