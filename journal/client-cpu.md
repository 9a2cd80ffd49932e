# The CPU of clients and gateways

## The Java client

At the nominal load of three nodes, the clients took 0.97 core, and half of that was `epoll_wait` and `write`. Each write woke the event
loop, although its frame could not leave before the linger had passed. Each node had its own linger timer, and each decision left a hedge timer
that fired for nothing.

- Live writes now wait in a queue that the loop drains once for each round of frames, and all nodes' frames share the round.
- The poll timer is postponed when its work is gone.
- Timers are appended to sorted lists. The tree had been the largest cost at factor 5, with 9%.
- A batch has no hash sets, and fingerprints are computed once for each catalog.

Three alternated runs, with `kestrel.yaml` and no replay. The changes were measured only together.

| cores | before | after |
| --- | --- | --- |
| generator, factor 1 | 1.52-1.56 | 1.21-1.29 |
| generator, factor 5 | 3.39-3.60 | 2.95-3.11 |
| its client threads, factor 5 | 1.62-1.68 | 1.28-1.38 |

The queue nearly added a wrong answer. A gateway that is paused for a minute almost always holds writes in it, and their timeouts would have
started after the pause. A timeout now starts at the call.

Of the client threads at factor 5, 40% is still system calls and wake-ups, now mostly for decisions. Holding reads as well would add latency, and gain nothing
for a real client, which sends each of 100 nodes about 20 reads a second.

The guess that ZGC's small pages slow the generator was wrong. Shenandoah with huge pages took 2.79-2.86 cores at factor 5, and its requests were later
at p99.9 (6-9 ms against 4-5). The checker was a fifth of the generator, and half of that combined buckets for each answer. Its oracle now keeps each window's total.

With these changes, fewer hedges and fewer requests for clocks, the generator took 4.9-5.5 cores at factor 16 instead of 8.8, and 7.9 at factor 24.
Those runs were not alternated, and their nodes differed.

Beside overloaded nodes, 12% of a client's thread then went to checking every waiting answer again after each clock reading. An answer is now checked
only after a reading that it awaits. That gain was not measured.

## Gateways

A node's client now calls its own node without a socket, and HTTP has an event loop and a client for every four cores, as far as the heap allows.

| nodes' CPU against the Java client, factor 1 with replays | before | after |
| --- | --- | --- |
| writes from the Kafka port | 1.15-1.17x | 1.12-1.17x |
| all traffic over HTTP | 1.53-1.61x | 1.52-1.67x |

These runs lost 2 to 6 cores to steal time, and two of the three HTTP runs of each commit were overloaded.

**The socket was not HTTP's cost, and the target of 1.3x is missed.** The gateway's thread takes 0.45 core before and after. The workload sends a node about
2,300 requests a second, three quarters of them writes of under two events. A third of the thread is system calls and wake-ups, and no method of the rest has 3%.
At 37-66 µs to wake up, read and reply, the floor is 0.09-0.15 core, before JSON and the quorum of `latest` reads.

Not built: moving producers' connections to a loop that polls once for each round of writes. Its estimated gain is 0.1 core.

## With 80 clients

On twelve machines, a client's thread spent 26% of its time on wake-ups, 15% on sending and 12% on receiving, with TLS. The rest was flat, and mostly cache misses: a client touches each node's state only 22 times a second.
So [fewer frames](attempt-budget.md) are the main saving.

In `ManyClientsModel`, lookups of nodes in hash maps were 23% of the routing core's time, and a chain of comparators repeated them. A table by node id, and one number for a replica's order, lowered a decision from 18.7 to 15.5 KB of allocation,
with the fake nodes' share. Its time fell by about a tenth, on a machine whose noise was as large. What remains is spread: no method allocates over 11%.

## The whole generator

At load factor 6 with one producer and one decision client, whose rates are about those of each client at factor 24, the generator took 1.59 cores.

| threads | share | most of it |
| --- | --- | --- |
| Clients | 38% | A fifth is system calls. No method of the client has over 3%. |
| Checker | 30% | The oracle for sampled keys, cache misses, and the relocation of their objects. |
| Collector | 18% | The sampled answers and events, which live for 2 s or more. |
| Drivers; measurements | 7%; 3% | |

**The limit.** A loop that feeds one routing core with prepared frames takes 4.3 µs for a decision of three reads, and 0.9 µs for a batched event. At factor 24, that is 0.4 core, against about 2.4 for the clients' threads.
The rest is system calls, and caches that are cold after each sleep of a millisecond, on ZGC's small pages. So fewer instructions gain little, and the target of 4 cores needs the checker and the collector to halve too. It is not met.

| that loop, one run each | before | after |
| --- | --- | --- |
| Three reads: bytes allocated | 11,600 | 10,100 |
| A decision with `write` on 100 nodes: bytes; µs | 28,600; 19.1 | 22,100; 13.9 |

The times vary by a fifth between runs. A session's first sends were 22% of a decision's time: they now hang on the key's floor, which the read has looked up anyway. Maps that stay empty are no longer allocated.
The checker indexes its sampled keys by array, boxes no offsets, and reuses an empty oracle state.
At factor 24 with no replay, on a quiet 32-core machine, the generator took 7.46 cores before all these changes and 6.86 after, in one run of 15 s each. The nodes differed too.

## The generator's heap

At factor 24 with replays, the generator's soft limit made it collect every 2 s, which is as long as the checker keeps an event. On a busy host, the collector took 3.6 of 10.4 cores.
With Shenandoah and a heap of 8 GB on a quiet host, it took 0.7 of 5.4: clients 2.1, the checker 1.3 and the drivers 1.0.

The limit now has 30 KB for each event a second, instead of 12. At factor 8 on three CPUs, the collector took 0.39 core in one run, between two runs of 0.68 and 0.57. Those had 76% and 47% of their decisions late, against 8%.
Factor 24 was not measured again. Even with no collector, it would miss the target of 4 cores.

## A cold client

In a new JVM on two CPUs, at 750 decisions a second, the slowest of the first 125 ms took this long:

| | reads | with `write` |
| --- | --- | --- |
| Before | 77; 97; 59 ms | 316; 293; 316 |
| With `ClientWarmUp` | 22; 42; 31 | 89; 113; 66 |

`connect()` took 0.15 to 0.35 s longer. It also opens all connections, since 100 clients of 100 nodes otherwise start 10,000 TLS handshakes with their first decisions.

## Frames of decisions

Twelve eight-core nodes were limited by packets, since each client sent a frame for nearly each record. A busy client now sends a busy node one frame in a third of a round trip.
Against fake nodes, two clients with 300 records a second for each node need 0.56 frames a record, and 80 clients still about 1. On three real nodes that shared two CPUs, two alternating runs had 1.12 and 0.80 frames a decision before, and 0.60 and 0.27 after.
The nodes took 1.51 and 1.54 cores before, and 1.45 and 1.48 after. The last run's generator was saturated, and the runs after the change had more late decisions (0.5 and 1.8% against 0.2 and 0).
