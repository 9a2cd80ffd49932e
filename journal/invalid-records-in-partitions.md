# Invalid Kafka records in partitions

## Problem

[The metadata group](rejected-records.md) held invalid records in memory. An independent tester (a model) showed that one of them blocked its producer
without a metadata leader, and failed its batch's valid events once 8 MiB were stored. Storing a resend only once also merged
[equal records of two connections](bugs/kafka-and-topics/equal-invalid-records-stored-once.md).

## Options

These were compared by reasoning.

| option | verdict |
| --- | --- |
| The same state machine in each partition's log. | It needs no metadata leader, but it still fills, and then must fail batches or lose records. |
| Spool files. | [Tried before](bugs/kafka-and-topics/drain-loses-spooled-records.md): drains lost them. |
| Records of the stream under entity id 0, in the write of the batch's events. | Chosen. Replication, repair, duplicates, retention and `drop` need no new code. |

| question | choice | rejected, and why |
| --- | --- | --- |
| Which partition? | That of the producer's sequence, or else of the batch's first event. | One for each stream: its outage would block producers that do not otherwise need it. |
| What is an id? | The source time and the index in the batch. | A vector of offsets: `after_id` and `through_id` are numbers in released scripts. |
| How does `--clear` remove only what it listed? | A marker has an id and an offset, and the command sends its count as `max_count`. | The id alone: another partition's leader can later assign a lower one. |
| Is a resend without a sequence a new record? | Yes. | A hash of its bytes: it merges equal records, and no store fills any more. |

A first version dated a record by its batch's timestamp only if that was recent. A test with a fixed timestamp then stored an idempotent resend twice.
The time is now the start of a period that is aligned to the timestamp.

## Results

Three nodes with 60 partitions and a librdkafka producer shared three cores. Each row is one run.

| invalid records | acknowledged in | first page | `rejected --json --clear` |
| --- | --- | --- | --- |
| 100 of 200 bytes | 0.7 s | 0.15 s | 1.7 s |
| 100,000 of 200 bytes | 5.8 s | 1.5 s | 11.9 s |
| 100 of 500 kB | 2.5 s | 1.1 s | 11.9 s |

## Costs

- The listing is more code than the old store, which stays for the records of earlier releases.
- Every page scans all of a stream's invalid records, and needs every partition.
- A cleared record stays on disk until its retention ends.
