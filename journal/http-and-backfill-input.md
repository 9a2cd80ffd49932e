# HTTP and backfill input

## Problem

The first stored copy of an event wins, so a misread value cannot be corrected by sending it again. Input that has two
readings must be refused. Input that has one should be accepted, however it was saved. Parsing must also stay away from
the node's event loop, where it would delay watermarks.

## HTTP

- Events and reads go through the Java client inside the node. That costs a loopback hop for local partitions, and keeps
  one implementation of validation, fan-out and sessions. A direct call into the node was not built or measured.
- Jackson's strict duplicate detection throws, which would fail a whole JSON array for one event. Events are read with
  the streaming parser and their own duplicate check, so the event is rejected alone.
- The first parser skipped the values of unknown properties. Just after `apply` adds a field, a node's cached schema can
  lack it, and the value would have been stored as null. Unknown values are now kept, and the client encodes the event
  again after it refreshes the catalog.
- A connection serves one request at a time. Starting pipelined requests together would be faster, but a large body is
  parsed on a worker, so a later write could overtake an earlier one.
- The pipelining test passed on NIO and failed on epoll. When reading was paused and the peer closed its output, resuming
  it failed with `epoll_ctl: No such file or directory` (Netty 4.2.21), and queued responses were lost. The handler no
  longer resumes reading after the input has closed.

## Backfill

| question | options | choice |
| --- | --- | --- |
| resuming | a local checkpoint file; the log's deduplication | Deduplication. A checkpoint is silently wrong against a recreated cluster or an edited file. The cost is that a second run sends every row again. |
| undecodable bytes | fail the file; guess the encoding; reject the row | Reject the row. The decoder substitutes a lone surrogate, which no valid input yields, so the line is known. |
| `1.125` in a file with semicolons | always ask for `--decimal-mark`; infer it | Always asking rejected an ordinary file whose other cells were `0.25` and `1234.5`. The point is now accepted if the first 1 Mi characters have such a cell and no comma between digits. |
| spaces around a string | trim; keep; reject | Reject ids and keys, where either guess changes an identity. Keep other strings, with a warning. |

One thread splits rows, the common pool converts and encodes them, and writes go out in file order, because log order
breaks ties between equal event times.

Measured once each, with 1,000,000 payments of three keys, on three local nodes with 12 partitions. The 32-core host was
shared, at a load average of about 30. The times exclude JVM start and connecting.

| run | time |
| --- | --- |
| `--dry-run`, CSV | 3.3 s |
| `--dry-run`, JSON Lines | 2.7 s |
| import, CSV | 9.7 s |
| the same import again, all duplicates | 6.7 s |

An import takes about three times as long as parsing alone, so the reader was not optimized further.

## Speed

**An import is bound by the nodes' CPUs, and is not yet bulk speed.** With 4,000,000 CSV payments of three keys, on three
idle nodes that share six CPUs of an 8-core virtual machine, it reached 100,000 rows/s. One node's profile:

| threads | cores | µs a record | largest parts |
| --- | --- | --- | --- |
| event loop and parallel stages | 0.86 | 2.9 | cache misses on rows and recent ids, 15%; nothing else over 3% |
| sealing | 0.47 | 1.6 | copying records into columns, 44%; encoding them, 32% |
| JIT compiler, 22 s after the start | 0.32 | 1.1 | |
| duplicate lookups | 0.13 | 0.4 | |
| WAL, collector, merging | 0.17 | 0.6 | |

The profile is flat, so only a different path would multiply the rate: the leader would sort a file's records into one segment,
ship it as a file, and have each replica fold it by key, at a replay's 0.3 µs a record. It needs offsets for records that
are in no log entry, and a fold into rows that are being served. It was not built.

Single runs on two machines gave 90,000 and 74,000 rows/s now, against 122,000 and 80,000 before the changes below and that
period's others. With 512 KiB batches the first gave 101,000, so small batches cost 11%. The command needs about 1.5 cores.
A 1 GiB young generation cut its collector from 0.3-0.6 to 0.16 cores; that was left out, as the nodes are the limit.

## Hiding it from live traffic

- **The permit was an eighth of the cost:** 1.5 µs a record on the leader only. An import then stayed near the usage at which the
  controller takes background work for idle, so its delay became the baseline. The leader now pays 4 µs for each replica.
- **A batch is one step of each replica's event loop,** over 10 ms for 512 KiB. Appending it in slices would interleave live
  offsets, which an acknowledgment cannot express. The client now starts at 32 KiB, and `BatchSizer` grows a batch only while
  it does not queue.

Three machines with two cores for the node, with TLS, under `kestrel.yaml`. Each latency is the median of every 100 ms's maximum,
in ms, before and during the import:

| | rows/s | read | acknowledgment | decisions not fresh |
| --- | --- | --- | --- | --- |
| before, one run | 54,000 | 5.6 to 19.4 | 28 to 93 | 47 |
| both changes, one run | 42,000 | 6.4 to 12.1 | 30 to 64 | 0 |
| with the final controller, three runs | 32,000; 39,000; 43,000 | 10.2 to 13.1; 8.5 to 13.0; 7.9 to 13.0 | 51 to 82; 38 to 74; 34 to 75 | 0; 0; 0 |

An import raises the read tail by 1.3 to 1.6 times instead of 3.5, and still doubles that of acknowledgments. The first row was
not run alternately with the last, and the two changes were not measured apart.

## Overload by HTTP producers

Every request was parsed at once and then queued in the node's client, so small writes waited behind large ones. Large
requests now wait unparsed, in a fair queue. Slicing a batch was rejected: after one `UNKNOWN` slice, sending the later ones
would reorder a key's events.

Two versions of the queue's virtual time failed the fairness test. The finish time of the request in service gave a producer
of large batches 1.8 times its share, and its start time starved that producer. It now advances by the admitted bytes over
the number of waiting requests.

Closed-loop producers of 20,000 events a request, on three nodes that shared six CPUs of a busy machine; one run each:

| producers | events/s, before; after | median of a single event's write, before; after |
| --- | --- | --- |
| 1 | 88,000; 66,000 | 40; 30 ms |
| 9 | 105,000; 103,000 | 560; 160 ms |
| 40 | 146,000; 154,000 | 3,040; 210 ms |

"Before" is 42ce57c, so the figures include other changes. It started 86 elections, against at most 3 now.

## The cost of HTTP

`bench --interface http` offers `kestrel.yaml` over HTTP. With no replay, a node used 1.87 cores against 1.08 with the Java
client. Its HTTP and client threads woke 4,300 times a second for 1,600 requests, so they are now one thread. Three later pairs
gave 1.02 and 0.82, 1.44 and 1.07, and 1.42 and 0.86 cores. They do not isolate that change: the machine's load average had
risen from 28 to between 56 and 108 on 32 cores, which batches work by itself. The profile is otherwise flat.

A read with no token is `latest`, and waits for a quorum: its median was 6.7 ms against 1.0 ms in the first pair.

### Where the time goes

The load is about 1,500 requests a second for each node, of three events or three keys each. On an 8-core virtual machine, the thread
that runs HTTP and the client used 0.35 core. The event loop used about as much as with the Java client.

| part | cores |
| --- | --- |
| HTTP itself: reading, decoding and writing; 0.036 of it is `writev` | 0.10 |
| waking up | 0.04 |
| frames to the nodes | 0.03 |
| routing and its bookkeeping | 0.08 |
| JSON, encoding events, and the rest | 0.09 |

No Java method has over 3% of the thread. So 0.2 core would need the last three rows to fall by over two thirds. Larger requests do that.

| tried | result |
| --- | --- |
| An in-process connection to the own node | Netty 4.2's `LocalChannel` does not run on an epoll loop. A separate path would repeat `ClientConnection`'s limits for an estimated 0.025 core, since the wake-ups stay. Dropped. |
| A linger of 3 ms instead of 0.9 | The frames' cost fell from 0.058 to 0.030 core, in profiles of different builds. The linger now follows the round trip. |
| HTTP on the node's event loop | Not built: a thousand connections with 32 KiB each would hold up heartbeats. |
| [Polls for `latest` reads](latest-reads.md) | Half the median read latency, at the same CPU time. |

The first guess was that thread hand-offs dominate. In a run of 40 s the optimizing compiler did, with up to 0.9 core a node.

### Three alternating runs

These are `kestrel.yaml` with 500,000 events of history, `--warm-up 25s --duration 15s`, three nodes on 6 CPUs of an 8-core virtual machine, and the
generator on the other two. The halves ran on different machines, with 0.01 to 0.8 core of steal time. No run had a violation.

| replay | interface | cores | ratio of medians | read p99, ms | context age p99.9, ms | not fresh, of 27,000 |
| --- | --- | --- | --- | --- | --- | --- |
| none | Java | 2.38; 2.01; 2.32 | | 7.7; 3.4; 4.9 | 42; 23; 24 | 0 |
| | HTTP | 3.81; 3.90; 4.18 | **1.68** | **20.8; 21.5; 69.8** | 50; 60; **infinite** | 3; 0; 578 |
| | Kafka | 2.93; 2.75; 3.03 | 1.26 | 5.5; 5.2; 4.9 | 28; 23; 28 | 0 |
| 5x | Java | 3.09; 3.03; 2.90 | | 6.3; 7.0; 7.2 | 62; 47; 55 | 0 |
| | HTTP | 4.27; 4.40; 3.98 | 1.41 | **35.1; 47.6; 27.7** | **infinite; infinite;** 90 | 59; 227; 23 |
| | Kafka | 3.65; 3.59; 2.98 | 1.18 | 11.8; 6.9; 4.1 | 70; 49; 28 | 0 |

An HTTP read waits for a thread at least five times, each of them half busy, and the Java client's once.
So it suffers most from a busy host. Twenty minutes later, with 0.02 core of steal time and 30 s of warm-up, one run of a3ab5a7 with no replay had 2.93 cores,
a read p99 of 5.3 ms and a context age p99.9 of 18 ms.

## Overload by Kafka producers

The Kafka listener had no limit on the writes in progress. It now uses `WriteAdmission` too, and counts the wait against the write's timeout.
Forty closed-loop producers with 1 MB batches ran for 30 s against three nodes on 6 CPUs, once each:

| | elections | events/s |
| --- | --- | --- |
| before | 66 | 68,000 |
| after | 1 | 74,000 |
