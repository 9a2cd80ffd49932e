# TLS and tokens

## Problem

Every listener needs TLS beyond loopback. Peer and client connections run on the node's one event loop, so encryption and
handshakes take time from replication and reads. The questions were which provider to use, and what the main job pays.

## The main job

`bench --workload bench/workloads/kestrel.yaml --history-events 1000000 --warm-up 15s --duration 25s [--tls]`: three
nodes, 60 partitions, 9,000 events a second, replays at 5x. The JDK provider was selected with
`-Dio.netty.handler.ssl.noOpenSsl=true` in the nodes and the generator. The variants alternated. All ran on 14 CPUs of a
32-CPU AMD EPYC machine that other builds and tests were overloading. Times are in ms.

| variant | run | load average | node cores | generator cores | context age p50, p99 | read p50, p99 | ack p50, p99 | replay multiple | not fresh of 45,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plaintext | 1 | 49 | 3.48 | 1.36 | 32, 131 | 6.6, 39 | 38, 166 | 4.97 | 91 |
| plaintext | 2 | 77 | 3.15 | 1.17 | 33, 120 | 7.1, 40 | 43, 145 | 5.00 | 121 |
| plaintext | 3 | 90 | 3.05 | 1.14 | 22, 176 | 4.8, 46 | 27, 164 | 4.94 | 334 |
| BoringSSL | 1 | 63 | 3.33 | 1.42 | 48, unbounded | 10.0, 97 | 62, 503 | 4.27 | 1,889 |
| BoringSSL | 2 | 91 | 3.44 | 1.28 | 22, 98 | 4.7, 32 | 26, 111 | 5.11 | 31 |
| BoringSSL | 3 | 114 | 3.02 | 1.10 | 24, 185 | 5.7, 48 | 30, 212 | 4.59 | 361 |
| JDK | 1 | 85 | 3.51 | 1.52 | 28, 143 | 5.9, 36 | 34, 202 | 4.95 | 99 |
| JDK | 2 | 102 | 3.42 | 1.31 | 26, 92 | 6.1, 34 | 32, 103 | 5.14 | 18 |
| JDK | 3 | 135 | 2.99 | 1.25 | 34, 133 | 8.7, 46 | 44, 152 | 4.98 | 282 |

No run had a violation. Mean node CPU was 3.23 cores in plaintext, 3.26 with BoringSSL and 3.31 with the JDK; the
generator's was 1.22, 1.27 and 1.36. Runs of one variant differ by up to 17%, and two BoringSSL runs replayed less, so the
1% and 2% are not resolved. The latencies measure the run queue, not TLS. The comparison needs repeating on an idle machine.

## The providers in isolation

Since the job could not separate them, `TlsProviderBenchmark` measured thread CPU time for both ends together, with no
sockets. These are three alternating rounds after the first.

| | JDK | BoringSSL |
| --- | --- | --- |
| mutual handshake, ms | 6.9, 5.9, 5.2 (first round 15.6) | 1.8, 1.1, 1.4 (first round 3.5) |
| 256 B frame, µs | 2.4, 3.2, 3.0 | 2.4, 1.9, 2.7 |
| 4 KiB frame, µs | 3.5, 4.2, 5.1 | 2.6, 3.1, 3.6 |
| 64 KiB frame, µs | 38.5, 35.7, 31.7 | 17.0, 29.3, 23.7 |

At 3 µs a frame, 10,000 frames a second cost 3% of one core with either provider. The difference that matters is the
handshake, at about 4x: a restarted node of a 100-node cluster does some 200 of them on its event loop, in a cold JVM.

## Decisions

- **BoringSSL in the node, nothing new in the client.** Netty uses the native provider when it is on the class path, so
  only the server module depends on it. File transfer uses blocking JDK sockets on background workers, and pays a JDK
  handshake for each listing or file; that was not measured separately.
- **Bouncy Castle for certificates**, in the command line only. `netty-pkitesting` has a shorter API, but is meant for
  tests and depends on Bouncy Castle anyway.
- **A node's own client uses its certificate.** HTTP and Kafka forward through the binary protocol. A shared node token
  would have been one more secret, and one that every node held in plaintext.
- **Unsalted SHA-256 for tokens.** They are 256 random bits, so a slow hash adds nothing, and HTTP checks one per request.
- **Decode a peer frame, then apply it.** Catching `MalformedDataException` around the whole frame handler would also
  have caught it from the middle of a state change. Now a decoding failure closes the connection, and anything thrown
  later still halts the node.
- **Kafka's rejection reason left the log.** It was there for old clients that cannot receive it, but it can quote a
  field value.

## On a machine with no other load

`kestrel.yaml`, 3 nodes on 6 cores of an 8-core virtual machine, 30 s after 40 s of warm-up, alternately, at a04b746:

| | plaintext | TLS |
| --- | --- | --- |
| server cores | 3.2, 3.2, 3.3 | 3.3, 3.3, 3.4 |
| context age p99.9, ms | 110, 115, 66 | 188, 160, 61 |
| read p99, ms | 13.7, 14.9, 12.6 | 16.8, 14.5, 12.5 |
| decisions answered after 50 ms, of 54,000 | 0, 28, 2 | 0, 0, 0 |

TLS costs about 0.1 core, or 3%. The tails differ more between runs than between the variants.

The same alternation at d888b16 gave 3.5, 3.6 and 3.2 cores without TLS and 3.6, 3.5 and 3.6 with it. Read p99 was 4.0, 4.2 and 2.8 ms against
4.7, 4.4 and 4.9, and no decision was late.
