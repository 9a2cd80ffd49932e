# Soak test

## Problem

The first one-hour run used `kestrel.yaml` as it is. With 35 days of retention nothing was deleted, so rows and history
grew, and it could not show a leak. It left 365 of 6.48 million decisions not fresh, with no record of why.

## Method

`bench/drills/soak.py` keeps the rates, keys and features of `kestrel.yaml`, and shortens its windows to between 10 s and
5 minutes and its retention to 7 minutes. A windowless `last` keeps a key forever, so only the merchants have one. Replays
are uncapped, and a backfill at the live rate writes to random times of the last 5 minutes. The read-back expects only the
events that are still in the window (`expiry_window`). The script fits a line to each size from minute 15 on, and fails
if it rises by more than 5%.

Three nodes share 6 cores of an 8-core AMD EPYC virtual machine, and the generator has the other two.

## Trials

| | first, 25 minutes | second, 20 minutes |
| --- | --- | --- |
| resident memory: trend; mean, MiB | **+158**; 2,344 | +17; 2,080 |
| decisions not fresh | **6,426** of 2.7 million | 0 of 2.16 million |
| generator: cores; highest lateness | 1.90; 684 ms | 1.47; 31 ms |
| backfill, events a second | 4,726 | 8,593 |

The second trial has the two fixes below, the new row and segment formats, and other changes, so it does not isolate them.

- **Resident memory rose in steps.** I suspected a leak for each view version. Two class histograms 600 promotions apart
  showed none. Instead the heap's soft limit was twice what the latest collection left, which varied from 520 to 720 MiB.
  Each new peak committed memory that is never returned. The limit now rises only when under a third of it is free.
- **The generator was saturated.** Its soft limit was fixed at 1.3 GB, which the checker nearly filled, so its collector
  took 0.8 of its 2 cores. Setting `-Xms` alone changed nothing, since the limit overrode it. The limit now follows the
  live size, and the script gives the generator 8 GiB. This may also explain the first hour's 365, but that is unproven.

## One hour

At commit 9ed2b58: 32.4 million live events, a backfill of 9,043 events a second, and 1,890 promotions, with the slowest
replay at 78 times live. The checker found no violation in 22.1 million answers, and no write was refused. Context age
p99.9 was 46 ms. Each node stored 159 million records, and held about 18 million at a time, at 30.1 bytes each.

![Memory and disk of three nodes over an hour](../docs/images/soak.png)

| MiB, on the node with the highest trend | mean | maximum | trend over minutes 15 to 60 |
| --- | --- | --- | --- |
| resident memory | 2,154 | 2,184 | +55 |
| heap after a collection | 637 | 784 | +6 |
| rows | 352 | 519 | +10 |
| recent event ids | 84 | 91 | +3 |
| history | 514 | 594 | +24 |
| checkpoints | 72 | 103 | +3 |
| WAL | 236 | 276 | +8 |
| all files | 886 | 986 | +27 |

All pass, but history only just: 4.7%. It fell from minute 42 to 49, peaked at minute 54 and was falling again at the
end. The id table and the rows moved with it, so the backfill probably fell behind and then caught up; its rate was not
sampled. Resident memory is a high-water mark, and still took a few small steps.

## What remains unexplained

**932 of 6.48 million decisions were not fresh,** all late, and all in one stall of 0.55 s at second 184. Every read and
acknowledgment stopped, and so did the generator's status polls. There was no steal time, no JVM pause over 1 ms and no
event loop stall in any node, and one node completed a collection during it. Most of the late answers had bounds of at
most 167 ms, which include the time since the request was sent, although they took up to 540 ms. So they were sent late,
or sent again. The generator's pacing threads were never more than 86 ms late. That points to the generator's I/O threads, or
to one of its virtual CPUs, but does not prove it. A stall monitor on the client's event loops would decide it.

The generator's heap after a collection grew from 1.1 to 3.2 GiB during the hour. That is the checker's, not a node's,
but it would end a run of several hours.
