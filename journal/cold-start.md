# Warming up before ready

## Problem

On 100 cold machines that met the full load at once, 59, 27 and 9% of the decisions of the first three 10 s were late. Twelve machines whose load rose over a minute showed nothing of it, so the cause is code that is not yet compiled.

## First design: reads only

The first successful readiness check of a node without live writes starts `WarmUp`. It reads keys of the node's own bases through the client port, with TLS, so sockets, codecs, proofs and features all run.
The node is ready once its bases are in memory, 15,000 decisions have ended and the compilers are mostly idle, or after 40 s.

Three nodes shared six CPUs, of which real-time processes took 45%. They had day-35 rows of 15% of the keys, and a cold generator sent the nominal load at once. Each figure is one run of 25 s, with 45,000 decisions.

| | late decisions | slowest acknowledgment, s | warm-up, s |
| --- | --- | --- | --- |
| without | 7,074; 8,919; 13,822 | 3.4; 3.9; 4.6 | |
| with | 2,825; 2,777 | 1.8; 1.9 | 31 to 33 |

The runs were not alternated, and the machine had other load. The first ones showed no warm-up at all: a seeded cluster's first versions were `REPLAYING`, so its nodes were ready before they had opened a base. They are now `READY`, as after a real full stop.

## What remained at full size

With that design, [100 machines](paced-cluster.md) still had 33, 10 and 10% late, beside floors of 3, 4 and 8%. On twelve, the first minute of decisions with `write` was 60 to 98% late.

| evidence | cause | change |
| --- | --- | --- |
| The median node made 1,528 decisions in its 40 s, on idle CPUs, and became fast when the last node started. | It took the first keys of each base. In a seeded base, those are the template's own, which hash to other partitions and have no row. Each eight reads then waited for the slowest, often in an absent node's partition. | Keys come from all over a base, and 64 reads are in flight. |
| At every generator, nearly all decisions of the first 2.5 s were late. | 10,000 TLS handshakes began with the load. | `connect()` opens all connections. |
| The compilers took 0.6 core at first, and watermarks aged by 1.2 s. | Writes, replication, folds, seals and positions were cold. | A scratch cluster. |
| The busiest producer's events from 2.0 to 3.3 s failed. | By the times, the client's rule for a partition that has stalled for 2 s while half of its buffer is in use. The run did not log the errors. | None, since the stall is the fault. |

## The scratch cluster

`ScratchCluster` runs three `Node`s and a client on one thread of the node's process, with the real pipeline and random values. Their files are on the heap, their WAL discards its batches, and peers pass frames directly.
The client uses real sockets, with the node's TLS. An exception there ends only the scratch cluster.

Three nodes had six cores of a quiet machine, of which 35% were taken. A cold generator with 12 clients sent the nominal load with `--decide` for 40 s. The builds alternated, and both had the corrected reads and open connections.

| | late of 71,000 | the same after the first 2 s | slowest acknowledgment, s | warm-up, s |
| --- | --- | --- | --- | --- |
| reads only | 7,118; 6,892; 5,934 | 3,535; 3,309; 2,369 | 2.2; 2.3; 1.9 | 40; 26; 26 |
| with the scratch cluster | 1,774; 1,591; 1,849 | 0; 0; 0 | 0.9; 0.9; 1.0 | 40; 40; 41 |

On twelve two-core machines, 6.9% of plain decisions were then late in the first 10 s, and 1.2% in the first minute. With `write` it was 73, 48, 17, 5 and 10% in the first five 10 s, against 98, 98, 92, 85 and 73% in an earlier run without the scratch cluster. That build differs in much else.
The compilers still took 0.3 core for 20 s, and resident memory grew by 2 GiB in the first minute, at about 0.2 core of page faults. So the warm-up now touches the heap, and its load has the compilers' priority. Those two changes are not measured.
The paused replays' bases, which load at the same moment, still fault their pages in.

| option | why not |
| --- | --- |
| Write to an internal stream | Its records would be in every partition's offsets, history and backups. |
| Resend stored events | One that is not found as a duplicate would count twice. |
| A scratch partition on the real nodes | Placement, the WAL and every report would need an exception for it. |
| The AOT cache | Under ZGC, JDK 25 [stores no profiles](restart-time.md#rejected). |
| A fixed pipeline | It would compile aggregates that the user does not have, and miss others. |

## After readiness

On 100 machines with `--decide`, 74, 56 and 38% of the first three 10 s were still late. The warm-up had shared its 40 s with the loading of the bases, and the nodes then idled for 40 to 120 s before the load.

| fifth of the nodes, by scratch writes | 1st | 2nd | 3rd | 4th | 5th |
| --- | --- | --- | --- | --- | --- |
| Scratch writes at readiness | 1,300 | 5,600 | 11,100 | 13,100 | 14,800 |
| The compilers' CPU seconds in the first minute of load | 15.4 | 11.4 | 10.1 | 8.9 | 9.3 |
| Positions shed in the first 30 s, for 100 that were served | 29 | 13 | 4.6 | 5.3 | 4.8 |

Slower machines explain part of that order. Four nodes made no write, since their scratch cluster's election outlasted the `apply`, which is now repeated.
The warm-up now goes on after readiness, until it has made 30,000 writes or live ones arrive. A longer limit would have lengthened the outage after a full stop.

| on 100 slower machines, one run each | scratch writes, median | the compilers' CPU seconds in 130 s of load | late in the first three 10 s, % |
| --- | --- | --- | --- |
| Before | 1,500 | 26 | 81; 70; 66 |
| After, with other changes to clients and nodes | 25,600 | 15 | 47; 28; 29 |

Resident memory also grew by 2 GB in the first minute, while system calls and steal time took 0.25 core more than later. About 1.3 GB of that was row pages, so the warm-up now reserves those for a second version. That, and reads after readiness, came after this run.

Three local nodes that share no CPU finish 11,000 writes before readiness anyway. With all of these changes they compiled for 4.0 s in the first 25 s of load, instead of 4.4.
Their late decisions rose from 4,748 to 6,270, nearly all in the first 5 s of a cold generator on two CPUs. That is one run each, so the reserved pages have no measured gain.

**What is left has no single cause.** On three local nodes, the load's first 40 s made 220 compiled methods trap, 172 times for a branch that had never been taken, and took 5.6 s of compilation after 20 s before it.
The first were the lengths of strings and null fields, which the scratch load now has. The rest were spread over replays, history, file transfers and the real rows' shapes.
