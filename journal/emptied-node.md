# An emptied node on day 35

**Problem.** On [twelve machines](twelve-machines-day-35.md), an emptied node copied 19 GB of old history as recovery work, filled
its disk, and was not ready after 240 s.

**Conditions.** Four 2-core, 8 GiB virtual machines with TLS, under `kestrel.yaml` without replays. A node has 60 replicas, 2.3 GB
of bases, and 100 GB of history in hard links, of which about 20 GB fit on its disk. No checked run had a violation.

## Why old history became urgent

A replica copies at once all history after its base. Our first guess was the table of recent ids, but a trace of each
partition's urgent offset showed none below the base, and that node was ready after 69 s. So the original run was **not
reproduced**, and we do not know which of these paths it took. It had two new one-feature groups, which suggests the second or third.

| path | fix |
| --- | --- |
| One failed copy of a base, such as a timeout, left an empty base for good. | The search fails and is repeated. A waiting replica also asks again every 10 s. |
| An inactive group made history urgent too, while its own base was copied only on slack. | Only required groups make history urgent. |
| A group that fitted in chains, or had no events in a partition, had no base or an old one. | A base is written when the group goes live, and follows the log even without updates. |
| Beside a dead node, the log's snapshot waited for all history, and the partition stopped meanwhile. | A pair's voter lacks a commit only after losing its disk, so the leader's copy suffices. |
| An emptied replica fetched one more file before it learned where the recent ids begin. | It reviews the range after each file. |

`EmptiedNodeTest` covers the first, the fourth and a group without events. `CopySpaceTest` covers the last.

## Why the disk filled

That was reproduced: sealing failed 4 minutes after the start. Urgent copies never looked at the free space. Background copies did
only when they were queued, and 240 files of up to 60 MB were queued. Each copy now checks when it starts. The same run
then stopped with 1.8 GB free.

We did not use a fixed reserve, since a node writes 1 GiB in half an hour. 5% of its history lasts almost two days.

## Time to ready

The node is CPU-bound. Of 62 profiled seconds, the JIT compilers took 30 core-seconds, and recovery 26: 8 for page faults of the
bases' images, 7 for their transfer, and 3 each for recent history, ids and the fold.

| build | seconds |
| --- | --- |
| before | 69; 74 under the profiler |
| with other work on rows and the log | 64 |
| with read-ahead, the newest of the peers' bases, two background copies, and limited inlining | 49; 44 |
| the same, with images loaded afterwards (chosen) | 39; 46 |

The last two rows alternated, and their difference is within the noise. We chose the second since a restart does the same. It
reads the bases once more, and serves from disk for about 30 s. Four of those runs' million decisions were late. The changes
in the third row were not timed separately. The stretch target of 30 s is missed.

## Copy rate

| copy, under load | MB/s | late decisions |
| --- | --- | --- |
| 8 plain TCP streams from two peers, with direct writes, for 15 s | 261 | |
| 8 files at a time | about 160 | 0 |
| 2 files with read-ahead (chosen), in three runs | 110 to 130 | 0 |

**Eight files failed when every node both sent and received.** After a dead node was drained, the other three each took 8
replicas and a third more requests. For three minutes, 29% of the decisions were not fresh (127,000), and an acknowledgment
took 12 s. The copies still ran at 35 to 110 MB/s. From the code: eight threads pass the permit check together, and the bucket
forgives debt above 4 MiB of their 16. Slow files also raise the minimum by their age.

With two files, and the [new admission law](operating-targets.md), the copies slowed to 12 MB/s, and 8,800 decisions were not
fresh. **8,000 of those fell in the first 15 s,** while nodes that were already serving built their new replicas without permits.
Next: pace recovery on a node that serves.

## Drill

| case | result |
| --- | --- |
| A node is down for 5 minutes. | No replica moved. It was ready 47 s after its start. |
| A dead node of three is drained to a new one, whose volume is a sparse 300 GB file. | All 60 partitions had three voters 20 s after the process started, which was 4 s after the drain. All were served after 64 s. History followed at 136 MB/s. 30 of the run's 557,608 decisions were late, and the slowest acknowledgment took 558 ms. |
| A dead node of four is drained, without room for all of its replicas. | 24 moved, and each receiver kept 9.7 GB free. The other 36 stayed, with a warning. |
| One byte is changed in 12 of each partition's 51 files on one node. | Scrubbing found 10 in 190 s, in which it reads less than one partition. All 10 were replaced. |

No run copied all 100 GB, or waited for the 10-minute replacement delay.

## With an object store

Three nodes on four shared CPUs had 6 million events of history, a directory as their store, `local_history: 30s` and 0.4 of the nominal load. A node's history had taken 490 MB, and 165 MB remained after eviction.
In one run, an emptied node was ready after 14.8 s, and lacked no offset after 18.4 s. It copied 150 MB of history and 188 MB of bases, so evicted history costs it almost nothing.

On day 35 with `local_history: 2d`, a node has about 110 GB of history. At the 110 to 130 MB/s above, that takes 14 to 17 minutes, after the 10-minute replacement delay. This is an estimate; no run had that size.
