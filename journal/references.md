# References

## Problem

A chargeback names only its payment, and must count under that payment's card and merchant, weeks later. Unlike a [lookup](lookups.md), it has no key until the payment is found.

## Choice: search the payment's history before the write

| option | why not |
| --- | --- |
| A view with a row for each payment | Rows are rewritten whole in each merge. Kestrel Pay would have billions, beside 61 million today. |
| An ordinary scan | It needs the `export` role, waits for slack, and reads oldest first. |
| A new request type | `ScanService` already has the proof, the snapshot, erasures, splits and the failover. A search is one more kind of query, which needs no permit. |

`EventBuilder` encodes such an event as one record under the referenced key, which is never sent. So buffers, the order of writes and re-encoding need no event without records.
`LookupGate` holds it, `ReferenceSearches` batches the keys of each partition, and `ReferenceSearch` answers with only the copied fields. The stored event is an ordinary one.

- **A client that skips it** does not know the reference, so its `StreamFingerprint` differs, and the node refuses it. That needs no marker field, but only a new stream can get a reference.
- **A missing payment** may still be in its topic. Each answer has the lag of that stream's sources, and the client repeats the search until they have passed its first attempt.
- **A topic's** records share one queue, whose barrier holds all partitions, since their own are unknown. A declared source has no such rule, so `apply` refuses it. It also refuses a lookup by which payments would wait for such a topic, and that topic for them.
- **`window_time_field`** replaces the time in an update's rank, and nothing else. It is capped at the event time, so all history that a fold skips by event time is outside the window too.

## Finding an old payment

At Kestrel Pay's rates, 35 days of a partition are about 627 segments of 362,000 payments. A microbenchmark searched one such segment 627 times for a missing UUID, in memory, so it omits opening files and the disk.

| search of a segment | ms in all, over 10 warm rounds |
| --- | --- |
| The block index, and one block's keys | 63 to 161 |
| One page of a Bloom filter of keys | 2 to 7 |

On three nodes that shared 3 CPUs, with 1.2 million payments over 35 days and 94 segment files in all, the Python client's chargeback of a 35-day-old payment was acknowledged in a median of 17 to 23 ms.
The slowest of 100 took 190 ms in the first round, and 23 ms in the third. A call with 10,000 chargebacks took 3.4 to 4 s.

Filter pages are read with `O_DIRECT`, so every search is cold, and one read follows another. Up to four tasks now share a search's segments, which is the number of workers for live reads.
With about 1,000 segments in one partition, on three shared CPUs, a chargeback of the oldest payment went from a median of 253 to 314 ms to one of 58 to 83 ms, over three rounds of 60.
`POSIX_FADV_WILLNEED` would be faster still (12 ms against 95 for 627 files), but it fills the page cache, which history otherwise avoids.

The filter for duplicates hashes the event's second, which a chargeback lacks. So a section whose keys are its event ids also adds each key alone, for 3.6% more bytes in that section.
A new summary field would have needed a feature level, since 0.4.0 refuses unknown ones. Marker entries in each page need none: a segment without them is searched by its index. Stubs keep their filters, so a miss needs no request to the object store.
`RewriteHeap` recognizes such a section by the size of its filters, and reserves 10 more bytes for each record.

## Beside other features

| feature | meaning |
| --- | --- |
| Replay, added keys, splits, restores | They read or copy the stored values. A search under a key that is still being rekeyed waits. |
| Backfill | It takes the fields from its input, so an export imports without its payments. |
| Training sets | A row has a reversal from its acceptance, or from its `event_time` if imported. |
| Erasure | A surrogate is copied as null. `apply` refuses a key that is copied into any other field, also when the referenced stream gains that key later. |

`ReferenceTest` and `ReferenceIntegrationTest` have the scenarios.
