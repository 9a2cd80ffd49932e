# Timings of each interface

The question was whether any way into the system is far slower than the others, on small or large inputs.

Three nodes with default settings and 12 partitions shared a 32-core machine with other work, on loopback without TLS.
The pipeline had one stream with three keys an event, and one view with four features. Card ids were skewed over 500,000
keys. Every write's status and every read's freshness was checked. Each row is one run unless it lists several values,
and "load" is the machine's one-minute load average.

## Requests

One caller, with one request at a time, after a backfill of 3,000,000 events. Times include encoding.

| request | size | Java client p50, p99 (ms) | HTTP p50, p99 (ms) | requests | load |
| --- | --- | --- | --- | --- | --- |
| write | 1 event | 7.5, 10.2 | 10.8, 14.5 | 300 | 15 |
| write | 100 | 8.0, 9.9 | 12.3, 16.3 | 150 | 15 |
| write | 10,000 | 67, 110 (143,000 events/s) | 139, 148 (74,000) | 12 | 14 |
| `session` read | 1 key | 0.32, 0.92 | 1.4, 4.3 | 1,000 | 13 |
| `session` read | 1,000 | 5.8, 7.6 | 11.6, 19.8 | 100 | 13 |
| `latest` read | 1 | 3.1, 6.4 | 3.9, 8.0 | 1,000 | 12 |
| `latest` read | 1,000 | 9.4, 12.9 | 14.6, 20.8 | 100 | 12 |

## Streams of events

| input | result | load |
| --- | --- | --- |
| One card with 12,000 events/s for 15 s, Java client | Acknowledgments: p50 12 ms, p99 27, maximum 107. Reads of that card: p99 2.8 ms, highest bound 35 ms. Its count was exactly 180,000. | 12 |
| Java Kafka producer, default settings, 300,000 events | 25,000 events/s | 10 |
| The same with `batch.size=1000000`, 600,000 events | 108,000 events/s | 10 |
| Kafka with TLS and SASL, while each node in turn was killed and restarted | Exact counts from the Java producer (60,000), kcat (30,000) and kafkajs (12,000). The slowest acknowledgment took 801 ms in Java and 751 ms in kafkajs. | about 20 |
| `backfill --dry-run`, 3,000,000 CSV rows | 845,000 rows/s | 15 |
| `backfill` of those rows, idle cluster | 127,000 rows/s, which is 382,000 records/s on each replica | 15 |
| The same again, all duplicates | 266,000 rows/s | 16 |
| A command such as `get`, from start to exit | 0.8 to 1.5 s | about 45 |

## Backfill beside live load

Earlier runs on the overloaded machine had shown 750 to 5,000 rows/s beside live load. That did not recur at a load of 11
to 25, so the likely cause is admission control yielding to the other processes' delay. The cost here is live latency:

| 9,000 live events/s for 24 s | backfill, rows/s | acknowledgment p99 (ms) | read p99 (ms) | highest bound (ms) | load |
| --- | --- | --- | --- | --- | --- |
| alone | | 20, 22 | 3.0, 2.5 | 26, 24 | 20, 19 |
| with a backfill for 20 s | 92,000, 87,000, 74,000 | 70, 62, 58 | 10.3, 11.9, 12.8 | 124, 73, 77 | 11, 24, 25 |

A leader appends a backfill write in one step of its event loop, so the guess was that the client's 512 KiB batches delay
reads. Three alternating runs of 10 s each, at a load of 23 to 26, compared two values of `WriteRouter.BACKFILL`:

| batch; in flight to a node | backfill, rows/s | acknowledgment p99 (ms) | read p99 (ms) |
| --- | --- | --- | --- |
| 512 KiB; 1 MiB (kept) | 62,000, 70,000, 63,000 | 62, 59, 65 | 11.7, 11.1, 11.6 |
| 64 KiB; 128 KiB | 63,000, 51,000, 35,000 | 51, 37, 63 | 6.7, 6.8, 8.4 |

Small batches explain about half of the added read latency, and cost up to 44% of the import's rate. They would cost more
over a long round trip. No read was stale with either, so the large batches stay. Appending a large write in slices on
the leader might give both, and is untried. Batches [now adapt](http-and-backfill-input.md#hiding-it-from-live-traffic).

## After the changes to the live path

`io.freshpipe.cli.bench.InterfaceBenchmark URL` (the cli module's test classes) repeats the requests above, for 3 s each
after a warm-up pass, and checks every status. This run had 60 partitions, three nodes on 6 CPUs, no backfill, and a load of
28, so it is not a like-for-like repeat.

| request | size | Java client p50, p99 (ms) | HTTP p50, p99 (ms) |
| --- | --- | --- | --- |
| write | 1 event | 2.3, 5.3 | 3.9, 7.7 |
| write | 100 | 6.5, 22.4 | 8.3, 14.3 |
| write | 10,000 | 88, 186 (114,000 events/s) | 127, 200 (79,000) |
| `session` read | 1 key | 0.23, 0.49 | 0.75, 1.6 |
| `session` read | 1,000 | 9.2, 13.4 | 15.0, 20.6 |
| one card with 12,000 events/s: write | 12 | 6.8, 13.1 | |
| the same card: read | 1 key | 0.41, 1.2 | |

That card's count was exactly 180,000. Before the [shorter intervals for small clusters](live-path.md), a write of one event
took 4.3 ms in Java and 4.8 ms over HTTP. The largest gap left is a small HTTP read, at three times the Java client's time.
Without a session token it defaults to `latest`, which took 2.7 ms. `wide.yaml` is in [the live path's entry](live-path.md).
