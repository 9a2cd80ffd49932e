# Restart time and the JIT compiler

## Problem

On [twelve machines](twelve-machines-day-35.md), a restart under load took 66 to 78 s, against a target of 30. The optimizing
compiler (C2) took 0.3 core for minutes.

**Conditions.** Three 2-core, 8 GiB virtual machines with day-35 rows at 4% history density, TLS, the nominal load and uncapped
replays. A node has 3,000 segments there, not 34,000, and two peers. Nodes were stopped after 4 to 8 minutes of load; the first
merges come at 5 to 10. Times run from the command to a successful `/readyz`. Machine B has the most steal time.

| build | A, s | B, s | C, s |
| --- | --- | --- | --- |
| before | | 39, with the inlining limits | 30 |
| before, with C2 turned off | 16 | | |
| after | 16 | 21 | 15, after SIGTERM |
| after, with recovery workers at nice 5 that never yield; two runs | 17; 24 | 23; 20 | 19; 17 |

In the "after" run, 26 decisions were late during the 280 s that had the three restarts, and the slowest acknowledgment took 0.6 s.

## Where the time went

A restart is bound by CPU: both cores are busy from the first connection on.

| phase, on C | before, s | after, s |
| --- | --- | --- |
| JVM, classes and WAL, until the node listens | 10.2 | 4.6 |
| connections, segment summaries and the log's catch-up | 5.6 | 2.9 |
| folding about 6 million records into chains | 14.0 | 7.4 |

Restarts vary by several seconds, so each change's gain is given as the CPU time that it took before readiness in a profile.

| change | CPU s |
| --- | --- |
| The [heap starts empty](heap-and-stalls.md#day-35-growth-is-touched-ahead). | 3, before any other work |
| The node reads its key without BouncyCastle, and builds only its own command. | about 1, on the main thread |
| A follower loads its id table after the node's rows. It cannot take over a leadership for about 10 s after it is ready, unless it wins an election. | 4 |
| Preloads and image loads wait for the first recovery. The bases are resident about 45 s after readiness. | up to 4 |
| History is folded while the log catches up. | none; it fills idle workers |

What remains is about 25 CPU seconds: 8 for recovery, 6 for the two compilers, 3 for the main thread and 4 for the event loop.
The 10 s stretch target needs chains on disk, or compiled code that survives a restart.

## The compiler

Three nodes of one local cluster ran the same load with different options for four minutes.

| options | C2, CPU s | inlined bytecode, MB |
| --- | --- | --- |
| default | 65 | 1.7 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | **29** | 0.8 |
| 50 and 500, with both trap limits at 0 | 21 | 0.3 |

On the separate machines, the chosen limits took C2 from 44-49 s to 21-25 s. Their cost in steady state is below the noise of
`ReplayBenchmark` on a shared machine. These are medians of 12 repetitions; one earlier run of 4 had them 25% slower.

| options | replay, ns a record | live update, ns | read, µs |
| --- | --- | --- | --- |
| default | 177 | 588 | 12.8 |
| chosen | 171 | 619 | 12.8 |
| default, with both trap limits at 0 | 187 | 691 | 13.6 |
| no C2 | 283 | 1,608 | 22.1 |

C2 now runs as a batch thread at nice 5, so it does not pre-empt the event loop. That gain was not measured alone.

## Rejected

| idea | result |
| --- | --- |
| The AOT cache with method profiles | Under ZGC, JDK 25 stores neither profiles nor linked classes in it. |
| A class archive | The main thread's CPU time fell from 5.0 to 3.1 s. Writing it takes 12 CPU seconds and a training run for each build and JDK, so an upgrade's restart would have none. |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | An eighth of the deoptimizations, but the event loop took 5 to 15% more in three runs that rotated the options among the machines. A node's first promotion therefore still recompiles. |
| C2 at nice 10 | It got 0.07 core, and recovery stayed in profiling code, which is 3 to 7 times slower than plain C1 code. B took 29 to 41 s. |
| `Tier3DelayOn=1`, or higher compile thresholds | No difference beyond the noise. |
| Recovery workers that never yield | A wrong guess: we thought that their yields gave their time to C2. The first table shows no gain. |
