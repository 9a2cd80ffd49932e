# Copying history to an emptied node

**Problem.** An emptied node must serve within 60 s, and get its history back at half its disk's write speed or more,
under live load. The drill measured 78 to 115 MiB/s onto a disk that wrote 1,592 MiB/s. Nobody had profiled it.

**Method.** Three nodes run `kestrel.yaml` with three replays at 5x. Node 2 is killed, emptied and started. The rate is
the history's size over the time from its first to its last byte, so it includes the new JVM's warm-up and the rebuild of
the views. There were two set-ups, both on AMD EPYC virtual machines:

- **One machine:** 2 cores for each node, one shared disk, no TLS. The *long* history has 50 million events over a
  twentieth of the cards and devices, so that it is much larger than its rows, as real history is. It took 4,081 MiB a
  node, and 3,375 MiB with the later column encodings.
- **Separate machines** of 2 cores, with TLS. Their network is a tunnel that takes about 0.6 core of a busy node.

## Roofline

| limit | MiB/s |
| --- | --- |
| direct writes, one sync at the end | 1,500; 2,800 on another machine |
| direct writes, a sync for each MiB, as the WAL's latency requires | 1,220; 1,850 |
| buffered writes, a sync for each MiB, as the product did | 500; 540 |
| 8 `dd` copies within the shared disk, direct, a sync for each MiB | 780 |
| the disk capped at 185 MB/s | 176 for reads, and 176 for writes |
| 8 plain TCP streams into an idle separate machine | 215 |

So the page cache alone kept the product below half of the disk's speed. On one machine the sources read the disk that
the receiver writes, which makes the roofline about half of the write speed.

## Changes

| change | measured |
| --- | --- |
| **Transport.** Direct I/O at both ends; the source reads into the buffer that it sends; connections are reused; one listing serves all of a partition's files; the footer comes from the last chunk; 8 copies at once, from a random peer. | With the full key set and 2,602 MiB: 171 and 284 MiB/s before, 291 after. The highest rate over a second went from 340 to 530 MiB/s. These went in together, so their separate gains are unknown. |
| The same, with 4 low-priority threads that serve files, on the long history | 285 MiB/s before, 565 after; about 400 and 800 MiB/s once the JVM was warm. That is the shared disk's roofline. The receiver used 0.6 ms of CPU for each MiB. |
| The same, alternately, on a build that had to fold everything again because its checkpoint format had changed | 180, 218 and 256 MiB/s before; 348, 453 and 439 after. Decisions not fresh: 46, 123 and 175 before, with a late generator; none after. |
| **No history is urgent while a peer's checkpoint is being copied**, and no background copy starts beside an urgent one. | Separate machines, time to serving: 96, 102 and 105 s before; 82 and 74 s after. |
| **Nor while the checkpoint is being loaded.** | 72 and 63 s, with 0.5 GiB copied urgently instead of 3. |
| **Repair keeps to its minimum rate while any recovery task is pending.** | 61 and 67 s, with more records to fold; recovery got 0.46 core instead of 0.35. On the capped disk, one run each: serving after 15.8 s instead of 17.1 s, and 117 MiB/s instead of 132. |
| **A source delays bulk reads while a live duplicate lookup runs**, for up to 100 ms. | Unproven; see below. |

The largest fault was not in the transport. A recovering view declares which history it needs *urgently*, and that is
fetched without permits. Its resume offset was 0 while the checkpoint's copy was queued, and again while the checkpoint
was being loaded. So all history became urgent, and its copy starved the very tasks that made it unnecessary. On one
machine the copy was fast enough to hide this. With real history the node would not have served for hours.

## Results

On e5c9011 (the separate machines ran the same changes before a rebase), with no broken promise in any run:

| set-up | history | serving after | copy, MiB/s | half of the disk | decisions not fresh |
| --- | --- | --- | --- | --- | --- |
| one machine, long history, disk capped at 185 MB/s | 3,375 MiB | 13.7, 11.8, 13.1 s | 110, 112, 113 | 88: met | 0, 0, 0 of 75,600 |
| the same, uncapped | 3,370 MiB | 14.8, 17.3, 14.1 s | 243, 203, 258 | 520 to 740: **miss** | 0, 0, 0 of 45,000 |
| one machine, all keys, `restart-times` with 30 million events | 2,095 MiB | 25.6 s; 20.8 s with its disk | 136 | 633: **miss** | 723 of 234,000, with the generator up to 223 ms late |
| separate machines, all keys, 30 million events | 2,120 to 2,300 MiB | 63, 68, 63 s; 47 and 59 s with its disk: **both miss** | 23, 23, 24 | 1,150, or 107 of the network: **miss** | 484 of 1,080,000, within 20 s |

On fb65eb3 the capped disk gave 101, 113 and 115 MiB/s and served after 25 to 28 s, with replays at 0.7x. So that target
was already met, and what improved there is the time to serving.

**The later changes cost copy rate.** Once the node serves, the uncapped copy ran at about 520 MiB/s in the run that we
examined. But repair now waits for the rebuild, and that wait is inside the measured time, so the rate is less than half
of the 565 MiB/s above, on another machine. The `restart-times` drill on fb65eb3 gave 284 MiB/s, and served after 18.0 s,
or 13.2 s with its disk; the final run is worse in all three. That machine's disk had also slowed from 2,800 to
1,270 MiB/s, many other changes lie between the two, and they were not alternated, so we cannot say how much is ours.
Between separate machines the rate fell from 44 to 23 MiB/s, while the time to serving fell from 100 to 65 s. We chose
serving first, because real history takes hours to copy and a wait of seconds then does not count.

## What is left

- **Uncapped disk: a miss.** A few GiB arrive within 10 s, and in those seconds the JVM's compilers, the log's catch-up
  and the rebuild want the same two cores. In the first 3 s, the compilers had 22 to 25% of the machine's samples, and
  no receiving thread had over 0.4%. Serving comes first on purpose.
- **Separate machines: a miss.** The receiver is out of CPU: live traffic and the tunnel leave about 0.4 core, and the
  admission controller lowers the byte limit when the watermark age rises.
- **The time to serving is the fold since the last checkpoint.** A partition is checkpointed after 250,000 records, so a
  node can have 15 million to fold, which took 14 to 23 s of CPU in a cold JVM. A lower threshold was not tried.
- **Lookups behind a saturated disk.** With the shared disk capped and the 4,081 MiB history, acknowledgments stalled for
  2.8 to 8.8 s in all five runs that reported it, before and after the transport change. Our guess is that duplicate
  lookups queued behind the copy's reads on all three nodes at once, hence the delay of bulk reads. But with the later,
  smaller history the stall did not occur with or without that change (132 and 126 MiB/s), so the guess is unconfirmed.
- A damaged segment whose offsets no peer has sealed yet is repaired only when one does, so a replica that needs it to serve [asks them to](bugs/disks-and-recovery/damaged-segment-waits-for-seal.md).

## Not built

- **Read-ahead on one connection.** Eight partitions at once already fill the disk or the network. It would help a node
  that lacks only one partition.
- **`sendfile`.** It goes through the page cache, and does not work with TLS.
- **Deferring merges during repair.** They took 0.65 core across the nodes, but only because the history was newly loaded.

## Replays while a node recovers

The slowest replay fell to 0.7 to 1.5 times the live rate instead of 5, for two reasons. The other nodes never slowed:
node 1 folded the same 115,000 records a second throughout.

1. A partition counts as far as its slowest replica, and the recovering one started again from nothing, under the same
   rate cap. That was real for the time to `READY`. [Folding once](fold-once.md) removed it, since a replica now takes
   over its peers' work: the same runs gave 4.6 to 5.0. The figure still stands for the 3 s until a dead node's last
   report expires.
2. A replica without its history estimated that every offset was input, and kept that estimate. The status shows the
   highest estimate, so the progress fell from 4% to 1% and stayed low. Such a replica now reports no total.

`SharedReplayTest` covers both, with a restarted and an emptied node.
