# The drills on 0.4.0

**Problem.** Most [drills](../docs/development/drills.md) had not run since 0.3.0, and the [restored checks](loosened-drill-checks.md) of `bursts` and `object-store` had never passed.

**Conditions.** Every run is listed. The builds were d1746ce8, fbf31aef and b7e759b7, in that order, and 0.3.0 is 9ba58001 with its own drills. The nodes, the load and the tools shared 4 or 8 CPUs of a 32-vCPU machine;
with d1746ce8, two runs on 4 CPUs usually ran side by side. Other work kept the other CPUs busy, and samples showed up to 15% steal time. Each load factor was chosen before its run. No drill was changed.

No load that finished had a violation, and no node exited unless a drill stopped it or failed its disk.

## Runs of fbf31aef and b7e759b7

A dash means that the drill sets its own load. On 8 CPUs, the nodes had 6 of them (`--server-cpus`). A drill that had failed on 4 CPUs ran once, at the factor of the failed run.
The build changed too, so a pass does not isolate the effect of the CPUs.

| drill | build | CPUs | factor | result |
| --- | --- | --- | --- | --- |
| `backup` | fbf31aef | 4 | 0.1 | Passed. The restores took 41 and 23 s. |
| `stalled-source` | fbf31aef | 4 | 0.1 | Passed, with no false bound. |
| `rekey`, 1.5 million events | fbf31aef | 4 | - | Passed. The keys took 35 and 71 s, and the slowest write 0.24 s. |
| `topic-faults` | fbf31aef | 4 | 0.05 | Passed, with topic ages of 0.95, 0.86 and 0.87 s. |
| `object-store` | b7e759b7 | 8 | 0.1 | **Failed** only `every decision is fresh`: 1 of 173,107 was late, before any fault. |
| `membership` | b7e759b7 | 8 | 0.1 | Passed. Replicas settled 19 s after an addition, 10 s into a replacement and 13 s into a drain. 12 of 137,029 decisions were late. Its first 4 minutes ran beside the restores of `object-store`. |
| `failed-sync`, beside `membership` | b7e759b7 | 8 | 0.25 | Passed, with restarts of 16 s. |
| `memory`, beside `membership` | b7e759b7 | 8 | 0.25 | **Failed** `the load outlasts the faults`: the replays took 171 s, of 150 s of load. |
| `upgrade` | b7e759b7 | 8 | 0.05 | **Failed** only `every decision is fresh`: 2 of 65,307 were late. They came before the next two drills started. |
| `full-disk`, beside `upgrade` | b7e759b7 | 8 | 0.25 | Passed. With all disks full, two WALs stalled after 0.25 s. |
| `restart-times`, 1.5 million events, beside `upgrade` | b7e759b7 | 8 | 0.1 | **Failed** `history is copied at half the disk's write speed`, a [known miss](history-copy.md): 103 MiB at 14.5 MiB/s, on a disk of 974 MiB/s. The node served after 17 s, with its disk and without. |
| `one-node` | b7e759b7 | 8 | 0.1 | Passed. All 26,948 decisions were fresh, and the longest acknowledgment gap was 435 ms. |
| `split-faults` | b7e759b7 | 8 | 0.05 | Passed. The faults took 145 s, of 180 s of load. |

`bulk` and `split` last ran on [an earlier build](loosened-drill-checks.md). `no-fault`, `bulk-live` and `topic-cost` were not run.

## Runs of d1746ce8

| drill | CPUs | factor | result |
| --- | --- | --- | --- |
| `bursts` | 8 | 1 | Passed. 9,998 of 10,000 bursts had no exception, through 28 faults. |
| `object-store` | 4 | 0.1 | **Failed** only `every decision is fresh`; see below. |
| `one-node` | 4 | 0.1 | **Failed** `every decision is fresh`: 81 of 27,072 were late, 73 before the first fault and 8 during a restart. The longest acknowledgment gap was 454 ms. |
| `dead-peer` | 4 | - | Passed. Writes resumed after 9 to 11 s, and after 35 s with both survivors killed. |
| `corruption` | 4 | 0.25 | Passed. Ready after 27 s (WAL), 27 s (bases and segments) and 58 s (all killed). |
| `full-disk` | 4 | 0.25 | **Aborted**; see below. |
| `full-disk` | 8 | 1 | Passed. With all disks full, two WALs stalled after 24 s, and the nodes were ready 1.5 s after space was freed. |
| `failed-sync` | 4 | 0.25 | **Failed** `the load outlasts the faults`: the restarts took 44 and 13 s, of 50 s of load. |
| `failed-sync`, beside 0.3.0 | 4 | 0.25 | **Failed** the same check, with 30 and 18 s. |
| `metadata-outage` | 8 | - | Passed. A write to 430 keys took 0.59 s. |
| `full-id-table` | 8 | - | Passed. Ids peaked at 12.4 MiB, and 114,466 events were acknowledged. |
| `write-overload` | 8, nodes on 6 | - | Passed. Peak 167,375 events/s, then 188,100 and 182,925. |
| `paced-overload` | 8 | - | Passed. Peak 6,731 events/s, then 6,188 and 6,331. |
| `memory` | 4 | 0.25 | **Failed** `the load outlasts the faults`: the replays took 170 s, of 150 s of load. So the growth phase had no load. |
| `slow-clients` | 4 | 0.1 | Passed, with 5 of 21,571 decisions late. |
| `overload` | 4 | - | Passed. No decision was fresh, and the generator was up to 13 s late. |
| `split-faults` | 4 | 0.05 | **Failed** `the load outlasts the faults`: they took 190 s, of 180 s of load. All three splits finished, and no write was refused. |
| `training` | 4 | - | Passed. 1,000,000 rows and no difference, through 16 faults. |
| `scale` | 4 | 0.05 | Passed. The faults ended 0.1 s before the load. |
| `upgrade` | 4 | 0.05 | **Failed** only `every decision is fresh`: 10 of 65,004 were late, all while node 2 was rolled back. 0.3.0 was not compared. |

## Runs of 0.3.0

| drill | CPUs | factor | result |
| --- | --- | --- | --- |
| `one-node` | 4 | 0.1 | **Failed** the same check: 7 of 26,725 decisions were late, all in the first second. |
| `failed-sync` | 4 | 0.25 | Passed, with restarts of 23 and 20 s. |
| `failed-sync`, beside d1746ce8 | 4 | 0.25 | **Failed** the same check, with 28 and 19 s. |
| `memory` | 4 | 0.25 | **Failed** the same check: the replays took 166 s. |
| `full-id-table` | 4 | - | Passed. Ids peaked at 12.6 MiB, and 127,461 events were acknowledged. |
| `split-faults` | 4 | 0.05 | Passed: the faults took 174 s. One run of each build does not exclude a regression. |
| `full-disk` | 4 | 0.25 | Passed. With all disks full, two WALs stalled after 0.8 s. |
| `restart-times`, 1.5 million events | 8 | 0.1 | **Failed** the same check, with 17.7 MiB/s on a disk of 1,505 MiB/s. It served after 12 and 13 s, with no other drill beside it. |

The first runs of `failed-sync` suggested a regression, with 3,321 late decisions against 77. Side by side, d1746ce8 had 390 and 0.3.0 had 1,679,
and one node of each used 37.6 and 36.5 CPU-seconds in 40 s. So the machine's load differs more between runs than the builds do, and the counts of `one-node` rank neither build.

## `object-store`

On 4 CPUs, of 172,673 decisions, 1,472 were late. All but 3 came before or after the pause, while replays read from the store and the four CPUs were saturated.
The 11 refused writes were all late events during the pause, and the load outlasted the faults. Both restores counted each event once, and `latest` lost 0.9 s.
They took 273 and 270 s, close to [the former timeout](bugs/backup-and-restore/cluster-up-ends-long-restore.md) of `cluster up`. 0.3.0 was not compared.

The node that had been down for 90 s logged 7 failed builds with `the object store has no object`. With the drill's `local_history` of 30 s, a replaced object is deleted after 30 s,
which is the likely cause. The builds are retried, and no node logged a damaged object.

On 8 CPUs, the one late decision took 54 ms, 22 s into the load and 128 s before the pause. The nodes logged nothing in that second, so its cause is unknown.
The 7 refused writes were late events during the pause. The restores took 134 and 117 s, and `latest` lost 0.5 s. The drill has never passed with its restored checks.

## `upgrade`

In both runs, every late decision came 112 to 115 s into the load, and took at most 67 ms. At that time the load promoted all three views for the first time, while a stopped node's JVM started on the same CPUs.
The other restarts and the later promotions made no decision late. A node [recompiles code at its first promotion](../cli/src/main/resources/io/freshpipe/cli/cluster/node-jvm.options), which is the likely cause. That was not profiled.

## `memory`

More CPUs did not help: the replays took 170 s on 4 CPUs and 171 s on 8, and 166 s on 0.3.0. On 8 CPUs, the first six groups of four replays took 9 to 13 s each, and the next three 20, 48 and 27 s.
By then each live event was folded into about 30 views. The likely limit is the one partition loop of a node, whose delay lowers the replays' permits. That was not profiled.
At the full rate, the replays [also outlasted the load](base-files.md).

## `full-disk` at a quarter of the load

Only one WAL stalled, 68 s after all disks were full. Meanwhile the load promoted a version. That returns 503 while two replicas cannot store the catalog,
and `freshpipe bench` exits after 60 s of such answers. With no load, no second WAL stalled, and the drill timed out.
0.3.0 passed at that load. A WAL runs on recycled files until it needs a new one, so the two runs may have had different numbers of those. That was not verified.
