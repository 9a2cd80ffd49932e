# Kafka protocol

## Problem

Stock producers must keep their order with five requests in flight, across retries and failover. Kafka does that with
sequence numbers stored in the partition's log. Here a batch fans out to many partitions, and no node stores producer state.

## Decisions

These were settled by reading the Java producer's source, not by measurement.

| question | rejected | chosen |
| --- | --- | --- |
| Partitions of a topic | Several: a record has one Kafka key but several entity keys, and default partitioners disagree, so no choice orders all keys. | One. |
| Leader | The answering node: it is alive, but changes at each metadata refresh, which reorders a pipelining producer. The metadata's `UP` state alone: it takes seconds to change. | Rendezvous hash of the producer, probed before it is named. |
| Pipelining | One write for each request: the first can time out while the second commits. | One write at a time, holding all queued requests. An unknown outcome closes the connection. |
| A batch that overtakes one in flight to another node | `OUT_OF_ORDER_SEQUENCE_NUMBER`: Java recovers, but other clients may treat it as fatal. | Refuse it once with a retriable error, and accept the resend. This lost events; see [Kafka sequences](kafka-sequences.md). |

One wrong guess: `INVALID_REQUEST` refuses a transactional Java producer with the reason, but kcat retried it until its
timeout. Only the authorization error is fatal in librdkafka, and Java discards that one's message. The code now depends on the client's name.

## Interoperation

Three local nodes and 12 partitions. Each run sent 50 events with equal `event_time` for each of 400 keys, and compared every
key's `count` and `last_n`. Each ran once, and all had 20,000 events in order:

- kcat: plain, `acks=0` (three runs, read after 1 s), and idempotent with each codec. Its debug log confirmed the codec.
- kafkajs: idempotent, gzip.
- The producer's node killed with SIGKILL halfway: Java, kcat plain and idempotent, kafkajs. Java's longest gap between acknowledgments was 588 ms.

## Timing

One Java producer with default settings unless noted; 130-byte payments with two keys, log-uniform over 100,000 cards and 1,000
merchants. The 32-core host was shared and busy (load average 26 to 59), which moved results by 2x. Runs counted errors (none) but did not read events back.

| workload | load average 36-59 | load average about 28 |
| --- | --- | --- |
| 3,000 events/s, `linger.ms=0`: acknowledgment p50; p99 | 24, 18, 18; 42, 36, 53 ms | 9, 11, 11; 29, 31, 33 ms |
| unthrottled, 16 KiB batches | 21,400, 24,500, 25,000 events/s | 69,300, 49,100, 51,000 |
| unthrottled, 1 MB batches | 57,800, 72,200, 73,500 events/s | 106,900, 124,000 (with the refill delay) |

**Refill delay: no gain, removed.** The guess was that a producer's five requests stay split over two commits, so that waiting up to 2 ms for the
answered ones to be replaced would double the rate with 16 KiB batches. In alternating runs, it gave 57,600, 50,300 and 58,900
events/s against 69,300, 49,100 and 51,000 without. An earlier set, on a cluster that was less warm than the baseline, gave 34,300, 27,000 and 43,200 against
44,700, 45,300 and 43,700. The code is in the commit "Refuse librdkafka transactions at once, and try a refill delay". A quiet host might show a difference.

**Remaining gap.** At 124,000 events/s the connection's event loop was 44% busy, about 3.5 µs an event, so one connection's roofline is near
280,000. It parses and then waits for the commit. Parsing the next requests during that wait is not tried; it needs their decoded size charged to the node's limit.

## CPU beside the Java client

`kestrel.yaml` at load factor 1 with no replay, on three local nodes, with `--interface java` and `kafka` in turn; 35 s of
warm-up and 20 s measured. The first pair ran on a slightly earlier commit. No run had a violation. The 32-core host was
overloaded, so the latencies show only that Kafka suffers more from it.

| pair | load average | nodes' cores, Java; Kafka | ratio | acknowledgment p50, ms | p99, ms | decisions not fresh |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 68; 83 | 2.89; 2.87 | 0.99 | 12; 33 | 35; 139 | 0; 0 |
| 2 | 95; 113 | 2.70; 2.63 | 0.98 | 16; 64 | 62; 795 | 59; 514 |
| 3 | 93; 74 | 2.51; 3.37 | 1.34 | 14; 16 | 191; 38 | 0; 0 |

The listener and its client used 0.36 to 0.59 core, which is 14 to 18% of the total. That is within the target of 1.5x, so
nothing was optimized. The low ratios come with slower, larger writes. A batch still waits for the connection's previous
write, and then for its own commit and the sequence's round trip. Overlapping those is the next step for latency.

## The default producer

With its defaults, the Java producer has five batches of 16 KiB in flight, so its rate is 80 KiB for each round trip. Paced nodes took 55 ms for that, which is 6,900 events/s of 200 bytes.
The five requests stayed divided between two writes, each of which waited for the other, and then for the nodes' round.

`ProducerWindow` recognizes five full requests. They then form one write, which is urgent as a decision's is. A producer below its limit has no full batches, so it stays paced.
The refill delay that gained nothing above is part of this; its own gain was not measured again.

Three nodes had four CPUs, and every event had an unknown property. Each cell is one phase of 4 s, in events a second.

| | 200 bytes | 1,000 bytes |
| --- | --- | --- |
| Before | 6,900 | 3,200 |
| One urgent write, 16 s after the start; after 32 s | 18,900; 24,400 | 5,600 |
| The leaders' check of the catalog is urgent too; the same times | 22,700; 30,100 | 6,200; 9,500 |
| Batches of 1 MB | 31,300 | 53,000 |

On another machine, 16 s after the start, the same phases had 20,500 and 4,900, against 28,000 and 41,600 with large batches.

**A quarter of the large batches' rate is missed at 1,000 bytes.** It needs a round trip of 5.7 ms, and a warm one takes 8.3:

| step | ms | what would remove it |
| --- | --- | --- |
| The producer replaces its five requests | 1.0 | Several writes in flight for each partition |
| Decoding | 0.5 | |
| The port confirms its catalog, and reads the epoch | 0.9 | Reading the epoch with the previous write's sequence |
| The leaders confirm their catalog, and commit | 5.3 | Half of it, if they trusted the port. But the port's check rests on a lease, and theirs on a round trip. |
| The sequence reaches a quorum | 0.6 | |

Several partitions for each topic would multiply the window. The producer orders batches only within a partition, so a key's events would lose their order.

### One proof for both checks

The port now proves its catalog with a commit poll, beside the read of the epoch, and the leaders skip their own check ([why that is safe](outdated-catalogs.md#a-proof-at-the-kafka-port)).
A connection's own loop serves the sequences. One run of each, on the same CPUs, which other work disturbed:

| | 200 bytes | 1,000 bytes |
| --- | --- | --- |
| Before, 16 s after the start | 12,700 | 5,300 |
| Now, at that time; once warm | 20,000 to 22,000; 30,600 to 31,600 | 6,900 to 8,700 |
| Batches of 1 MB | | 45,000 to 61,000 |

**The quarter is still missed at 1,000 bytes.** A round trip takes 8.8 ms: the producer 1.1, decoding 0.6, the epoch and proof 1.2, the write 5.1, and the sequence 0.7. Without pacing, it took 7.6.

**Several writes in flight for each partition were not built.** A window of 75 events touches about 59 partitions on three replicas, which takes 14.5 ms of CPU time on the four CPUs.
Smaller writes would pay those fixed costs more often, and the producer's window would stay at 80 KiB. Decoding beside the proof might gain a tenth.
