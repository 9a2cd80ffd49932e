# The drills on 0.5.0

**Problem.** The [drills](../docs/development/drills.md) of nodes, zones, regions and decision overload had never passed, and had run only on crowded CPUs.

**Conditions.** The nodes, the load and the tools shared 3 to 8 CPUs of a 32-vCPU virtual machine, whose other CPUs were busy. Every run that reached its load is listed, and no drill was changed.
*Shared* means that tests or builds ran on the same CPUs. A dash means that the drill sets its own load. No finished load had a violation.

| drill | build | CPUs | factor | result |
| --- | --- | --- | --- | --- |
| `node-faults` | 8f7b1f75 | 8 | 1 | **Failed:** 1 of 540,582 decisions was late. The slowest write took 937 ms, at 20% loss. |
| | 378d92c9 | 8 | 1 | **Failed:** 77 were late, in two stalls of 100 ms, one of them 100 s after the last fault. The slowest write took 586 ms. |
| `zone-faults` | 8e5d3dc4 | 8, shared at first | 0.5 | **Failed:** 86 of 540,726 were late: 65 in a stall of the generator, and 20 as a zone resumed beside a promotion. The slowest write took 797 ms. |
| `one-node` | before 8e5d3dc4 | 6 | 1 | **Failed:** the faults took 172 s of the load's 150, and 37 of 270,291 decisions were late. |
| | 378d92c9 | 8 | 1 | **Failed:** they took 163 s. Every decision was fresh. |
| | 7429c661 | 8 | 1 | **Failed:** they took 154 s, and 38 were late in two stalls of the generator. |
| `decision-overload` | 97b785ae | 8, nodes on 2 | - | **Failed** after one peak and both pauses. Goodput was 1.09, 1.00 and 0.91. |
| | 8e5d3dc4 | the same | - | **Failed** in two peaks and after both pauses. Goodput was 0.64, 0.64 and 1.09. |
| `upgrade`, from 0.4.0 | 7429c661 | 5 | 0.1 | **Failed:** 1 of 129,443 was late, 100 s after the last restart. The slowest write took 155 ms. |
| `split` | 378d92c9 | 8 | 1 | **Failed:** the steps took 282 s of the load's 240, of which the third split took 131. The slowest write took 322 ms. |
| | 7429c661 | 8 | 0.5 | Passed. 142 of 215,285 decisions were late, all during the splits. |
| `region-faults` | 8e5d3dc4 | 8 | 0.1 | Passed. East-2's slowest write took 803 ms after the power loss, and 1,446 ms during the restart. |
| `region-copies` | 378d92c9 | 8, shared | 0.1 | **Failed:** packets queued for 191 and 222 ms during the repairs, and for 9 ms during replays. |
| `stalled-source` | 97b785ae; 7429c661 | 8, shared; 3 | 0.1 | **Failed** twice: `status`, at nice 19, answered after the fault had ended. |
| | 7429c661 | 6 | 0.1 | Passed. |
| `scale` | 7429c661 | 6 | 0.05 | Passed. |
| `metadata-outage` | f4d1ef32 | 8, shared | - | Passed. |
| `backup` | f4d1ef32 | 8, shared | 0.1 | Passed. |
| `failed-sync` | 97b785ae | 8, shared | 0.25 | Passed. |
| `dead-peer` | 97b785ae | 8, shared | - | Passed. |
| `corruption` | before 8e5d3dc4 | 8, shared | 0.25 | Passed. |
| `full-id-table` | before 8e5d3dc4 | 8, shared | - | Passed. |
| `paced-overload`, `overload` | 7429c661 | 3 | - | Passed. |
| `slow-clients` | 7429c661 | 3 | 0.1 | Passed. |
| `write-overload` | 7429c661 | 6 | - | **Failed** its three checks of reports in the phase `refusals`, where no producer was reported as blocked. Whether any request was refused was not checked. It took 206,000 events/s at ten times the peak. |
| `full-disk` | 7429c661 | 3 | 0.25 | **Aborted** 150 s after all disks were full, since the drill still waited, as [at that load before](drills-on-0.4.0.md#full-disk-at-a-quarter-of-the-load). |

Not run: `bursts`, `bulk`, `bulk-live`, `training`, `rekey`, `restart-times`, `membership`, `split-faults`, `topic-faults`, `topic-cost`, `no-fault`, `object-store` and `memory`.

## What the failures need

| failure | known | next step |
| --- | --- | --- |
| Single late decisions | In five runs, the report blamed a stall of the generator for 188 of 239. A real-time thread on each CPU saw no gap of 25 ms in the two `node-faults` stalls, and the nodes logged nothing. | Trace the scheduler and page faults on an otherwise idle machine. |
| `one-node` outlasts its load | A restart takes 30 to 35 s: about 10 until it is ready, 10 to 15 until its compilers are idle, and 8 for the [returns](leadership-under-load.md#returns). | Measure steps of 1 s. |
| `decision-overload` after a pause | In a shorter probe, clients shed 30 to 70% for 3 to 6 s, and nodes almost none. One survivor also led all of the paused node's partitions for 8 s; the faster returns came after these runs. One run had only 66% timely before its last pause, so the capacity itself varied. | Let the client's limit rise faster after a silence. |
| `region-copies` | Files are paced by their delay, but a follower's catch-up has a fixed 12 MiB/s. That is the likely cause, and was not measured apart. | Pace it by the link's delay too. |

`one-node` and `node-faults` can start a fault too early: a node that has just resumed still reports the leaderships that it has lost. That happened once in each.

## A replaced node with an object store

Three nodes on six CPUs had SeaweedFS, the nominal load and 5x replays. One was emptied, with 874 MiB of history, all within `local_history`, and 209 MiB of bases. This is one run.

| | |
| --- | --- |
| From its start until it was ready and had all history | 18 s |
| Copy rate, in the fastest 2 s; over those 18 s | 300; 49 MiB/s |
| Late decisions, of 161,423 | 917, of which 871 in one second while its JVM started on the same CPUs |

**Extrapolated,** a node of day 35 has 110 GB of local history, so the target of 30 minutes needs 58 MiB/s. It would take 6 minutes at the fastest rate, and 76 at the [23 MiB/s](history-copy.md#results) that two-core machines reached under load.
This copy ended before the node served, so it does not show the rate that admission allows afterwards. The target is therefore not shown. A `local_history` of 18 hours would meet it at the lower rate.
