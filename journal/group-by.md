# Groups within an entity

**Problem.** An independent tester (a model) could build a card-and-merchant feature only by making every producer concatenate a new key,
which existing history lacks.

**Decision.** A group is an ordinary row in its entity's partition, whose key is the entity's key followed by the typed parts (`RowKeys`).
Chains, bases, eviction and index nodes needed no change. These options were rejected without being built:

| option | why not |
| --- | --- |
| A composite entity | It needs a second log record, a second watermark, and a shuffle of history. |
| One row with a map of groups | A card with a million groups would be an oversized row, and each read would decode it. |

All versions of a view have one `group_by`, as they have one entity, so reuse and regrouping cannot mix rows.

## Bounded heap

History is sorted by entity key and offset, and a base by row key. The codec keeps the order of entity keys, so a replay sorts only
within a key. `GroupSorter` does that in 2 MiB, and then in unlinked files, merged 32 at a time. Appending to chains instead would be unbounded,
since chains can be merged only between two passes. `CombinedFold` was [added later](sketch-functions.md#partial-aggregates), and helps
only if groups are few.

Retention must keep each group's newest value for a windowless `last`, and the fields that determine its group. If one key's groups exceed
the heap that the rewrite has reserved, `RetainedRecords` searches each half of the hashes separately. Keeping all candidates on overflow
would have been simpler, but would never purge such a key.

## Request fields

The client converts request fields, since it has the input rules. During a promotion, a node may answer with a version that has other
request fields, and so see nulls. The client discards such an answer, converts again and repeats the read.

## Measurements

Three nodes with 384 MiB heaps, a `memory_limit` of 128 MiB and three partitions shared three CPUs with their clients. The view had a count,
a sum and a windowless `last`. A Java client read 1,000 other cards, 500 times a second. The figures are those reads', from one run in this order.
All of them were `FRESH`.

| phase | duration | read p50, p99, maximum (ms) | bound p99 (ms) |
| --- | --- | --- | --- |
| 1,000,000 live events of one card in one group, offered at 25,000 a second | 43 s | 0.9, 17, 39 | 96 |
| The same for another card, in 1,000,000 groups, with the merges | 57 s | 0.6, 6.6, 139 | 55 |
| Idle | 10 s | 0.5, 1.4, 5.7 | 40 |
| `apply --wait` of 2.4 million events without `group_by`, twice | 3.2 s; 3.0 s | 0.7, 17, 27; 0.9, 14, 27 | 140; 100 |
| With `group_by`, alternating with those | 12.7 s; 8.7 s | 0.8, 7.4, 21; 0.6, 4.4, 15 | 51; 41 |
| Restart of one node, with three such views | 11 s | 0.9, 9.6, 25 | 49 |

A group took 31 bytes in a base. All 1,000,000 replayed groups had the expected values. So did 200,000 live ones, and 100,000 of each view after a
restart of all nodes. The cause of the 57 s was not isolated: that phase also had twice as many recent event ids.

Over HTTP, just after that restart, the median read took 2.1 ms for one group and 39 ms for 1,000, against 3.0 and 48 ms without `group_by`.
