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
