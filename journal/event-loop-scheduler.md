# One scheduler of event loop time, and idle replicas

CPU is in cores a node, and times are in ms. Three nodes run on 6 vCPUs, with `kestrel.yaml`, sparse rows and 5x replays.
Profiles are single runs on a busy shared machine.

## Overload removed the slicing

Ticks, stages and deferred groups each had a scheduler, and `NodeLoop` a queue. Each protected its own work under overload by running all of it:
duty cycles took up to 64 ms, during which no read ran.

Now every piece of work has a deadline, and the earliest runs, in slices of at most 1 ms. A duty cycle returns the deadline of its oldest
step, which `NodeLoop` compares with its oldest callback. So committed records are still folded before later writes are accepted, but reads run meanwhile.
Fixed shares were rejected without a run: a view that costs more than the stages' share would lag without limit. `StageThreads` used at most 0.03 core, and is gone.

**Goodput is not level past capacity.** At factor 12, in three alternated runs on a quiet machine, a56d9d96 acknowledged 51-63% of the events and
answered almost no decision in time. This build acknowledged all events, but only 1, 7 and 26% of decisions were fresh; read p50 was 77 to 1,874.
The loop was 92-97% busy, and a node sheds no reads. That is the next step; it was not profiled.

## Idle replicas

With 2,000 replicas, an idle loop took 0.29-0.35, of which 0.20 were ticks that only copied the links' heartbeats.
An idle group now applies them when it is read or woken. `NodeTicker` checks once what each group would have found: a late link, or a fault of the node.

| step | idle loop |
| --- | --- |
| Before | 0.29; 0.35 on the profiled metadata leader |
| An idle tick and housekeeping each second | 0.12; 0.16 |
| Both, and unchanged reports, every 2 ms times the replica count, up to 4 s; a 40 ms tick without traffic; a separate control loop | 0.043-0.054, beside 0.036-0.061 for the control loop |

A lost frame invalidates the heartbeats that a group has not applied. Idle followers then had an expired election timer, so all groups now wake before a loss is recorded.

The `scale` drill passed its one run at load factor 0.15. One run at factor 1 saturated the nodes, and failed the check that the status names the slow stage.

## The control plane

| change | gain by itself |
| --- | --- |
| The controller runs on input or every 100 ms. A replay builds no report until its last partition finishes. | Its ticks fell from 0.034 to 0.018. |
| A task wakes one worker, and a capped replay sleeps 100 ms. | The replay threads' wake-ups fell from about 440 to 300 a second. |
| A dropped version's rows are freed in steps. | It was one step of up to 28 ms. Not measured alone. |
| A loop of its own, beside one partition loop. | Below. |

Sampling the stack of every step over 2 ms showed that over half were the control plane's. Its code is too rare to be compiled or cached.
Three alternated runs at factor 1 on a quiet machine, with all other changes of the release up to then:

| build | process | serving loop | context age p99.9 | read p99.9 |
| --- | --- | --- | --- | --- |
| a56d9d96 (six runs) | 0.92-0.96 | 0.53-0.54 | 31-84 | 8-20 |
| `shards: 0` | 0.79, 0.81, 0.87 | 0.40-0.44 | 108, 61, 98 | 23, 7.1, 12 |
| `shards: 1`, the default | 0.83, 0.82, 0.89 | 0.38-0.42 | 62, 57, 69 | 7.1, 6.8, 10 |

**The target of half of the CPU is missed.** Besides the loop, the JIT compilers take 0.16 in the second half of a node's first minute, replays 0.09, sealing 0.08 and the WAL 0.05.
The loop's profile is flat, and a fifth of it is socket calls.

| tried, on one node of three in one run | result |
| --- | --- |
| G1 with huge pages | 7% less loop time, but pauses of over 40 ms. |
| The serial collector with an 8 MiB young generation, to allocate within the cache | 13% less loop time, all of it spent in pauses of 3-5 ms. |
| `MADV_COLLAPSE` on the ZGC heap's file | No gain: without the host's `shmem_enabled`, the heap's own mapping kept small pages. |
| Huge pages for compiled code | No gain beyond the noise. |

## What grows with the cluster

Nodes and clients now get deltas of the catalog and the routing table. `scripts/simulate scale NODES 1`, one seed each:

| figure | 100 nodes | 1,000 nodes |
| --- | --- | --- |
| A node's frames a second: idle; during a repair | 604; 711 | 597; 637 |
| Its peer bytes a second: idle; during a repair | 94,000; 145,000 | 92,000; 118,000 |
| A client's routing bytes: up to the fault; for the repair's 8 or 9 versions | 17,106; 1,288 | 222,384; 1,147 |
| The metadata leader's frames a second during the repair | 1,029 | 932 |

Three costs still grow. Each version is written whole to a node's disk by a worker, and scanned once for the node's own partitions.
A condensed status lists every node.
