# Row store

This entry describes the encoding of rows. [Base files](base-files.md) have since replaced its checkpoints and sweeps.

## Problem

A node holds more than a million rows for each view version. A card's row should take 1.5 KiB with full windows, and
key-sorted replay should cost 100-150 ns an event. One merchant gets 12,000 events a second. Neither the collector nor
any single operation may stall the event loop. Fixed 8-byte cells fail on arithmetic alone: 20 features of 31 buckets
are 5 KB.

## Design

The [third version](#the-third-version-bit-packing) changed the encodings and limits that this section describes.

- **Packed rows, off the heap.** A row is its varint-encoded state, followed by pending updates. An update is appended.
  When the pending bytes exceed 384, or a third of the state, the row is decoded, folded and encoded again. A read folds
  into a scratch copy. Features of one stream and resolution share buckets, and empty buckets are not stored.
- **Sections are decoded on demand.** Each has a length prefix, and they are ordered from the longest window to the
  shortest, so an old event touches only the first few. Updates are folded by column; see replay-roofline.md.
- **Decoded rows, on the heap,** once the state exceeds 8 KiB (or 400 bytes a feature). They use the same classes as the
  scratch copy, so each function has one implementation. A window of more than 2,048 buckets has a rollup level.
- **Slots without gaps.** Freeing a slot moves the last slot of its size class into it. With free lists, a replay would
  leave dead slots in every class that its rows grew through. Pages come from one arena and return to a pool.
- **An extendible hash index,** whose growth rehashes at most 3,072 entries.
- **No stored offsets.** Updates of a key and stream arrive in offset order, so a later update wins a tie.
- **Exact integer moments.** Sums have 128 bits and sums of squares 192. As varints they are smaller than two doubles.
- **`count_distinct`** keeps the 513 most recently seen values, which makes it exact up to 512 even after a burst. A
  string of 8 bytes or more is represented by a 64-bit hash. Above that, a bitmap sketch with 2^15 registers keeps the
  newest bucket of each bit and a bit count for each bucket, so a read adds 31 numbers. Its standard error is at most
  0.39% in theory. With 2^14 registers, 3% would be 5.5 standard errors, or about one miss in 30 million independent
  reads, which is too little margin. The test stays within 1.5% up to 2 million values.

## Measurements of the first version

`io.freshpipe.core.compute.feature.RowStoreBenchmark SCENARIO` (core's test classes) folds 7 to 8 million events into 20 features
on one thread. The host is a 32-core AMD EPYC virtual machine with Temurin 25, G1 and a 4 GiB heap. Its load average was
20 to 30, and variants ran at the same time instead of alternately, so differences under 20% are noise. Ranges cover
three repetitions in one JVM; the first includes compilation. The total includes generating and projecting the event.

| scenario | events | total ns/event | apply ns/event | read µs | bytes/row | after a sweep |
| --- | --- | --- | --- | --- | --- | --- |
| `sorted` | 200,000 cards, one run of 36 | 561-740 | 359-474 | 9-13 | 631 | 630 |
| `sorted-short-runs` | 200,000 cards, 36 runs of 1 | 812-1,048 | 601-797 | 8-21 | 713 | 630 |
| `sorted-dense` | 400 cards, 30 runs of 650 | 467-555 | 254-314 | 16-21 | 1,858 | 1,996 |
| `live` | 200,000 cards, random order | 1,064-1,169 | 863-953 | 10-14 | 785 | 495 |
| `live-dense` | 370 cards, 650 a day each | 1,400-1,545 | 1,190-1,311 | 16-22 | 2,335 | 1,964 |
| `hot` | one key, 12,000 a second, 5 million distinct values | 837-1,068 | 650-818 | 4-19 | 4.8 MB | 4.8 MB |
| `hot-1ms` | the same, windows up to 1 h at 1 ms | 1,382-1,753 | 1,201-1,512 | 23-44 | 48 MB | 48 MB |

The dense scenarios have so few rows that partly filled
pages inflate their bytes; how much was not measured.

**Both targets are missed.** Replay costs 3 to 7 times its target, and a card with full windows takes about 2 KB.

With 200,000 rows of 1.4 KB in one instance and no collection running, a one-update batch took at most 0.35-0.70 ms
(p99.99: 0.13 ms or less) once compiled, and 34 ms in the first, cold pass. Closing that instance took 1.4-2.2 ms. The
reserved memory was 297 MB after each of four cycles of filling and closing.

### Heap against off-heap rows

The `live` scenario, with the packed size limit set to 0 so that a row stays decoded from its first fold:

| rows | apply ns/event | bytes/row | collector pauses | longest | total |
| --- | --- | --- | --- | --- | --- |
| packed, off the heap | 1,349-1,768 | 702 | 2 | 35 ms | 55 ms |
| decoded, on the heap | 4,169-5,243 | 7,299 (estimated) | 49 | 167 ms | 2,557 ms |

Packed rows in heap arrays were not measured, so this compares layout and location together.

### Each change by itself

| change | scenario | apply ns/event before | after | bytes/row | decision |
| --- | --- | --- | --- | --- | --- |
| Reuse the string array of `last` | `sorted-dense` | 268-438 | 242-344 | same | kept; it removes an allocation for each event |
| Prefetch index slots and headers for 32 runs | `sorted-short-runs` | 857-1,158 | 698-1,090 | same | kept |
| Keep the slot after a fold | `sorted-short-runs` | 857-1,158 | 650-1,123 | 661 to 713 | kept for small rows |
| 192 spare bytes when a row moves, not 64 | `sorted-short-runs` | 857-1,158 | 912-1,099 | 661 to 790 | rejected |
| 768 pending bytes, not 384 | `sorted-short-runs` | 857-1,158 | 675-1,048 | 661 to 660 | not adopted; its memory cost in `live` is unmeasured |

Each gain is within the noise by itself. The three kept changes together took `live` from 1,349-1,768 to 863-953 ns.
Keeping the slot of large rows too raised `live-dense` from 2,335 to 2,679 bytes with no gain in time.

## Wrong guesses

- An append was expected to make a run of one event cheap. In the profile, the index lookup, the row header and slot
  moves take over a third of the time in `sorted-short-runs`. Longer runs from merged segments help more than any
  change above.
- A checkpoint encodes a decoded row in one step before it splits it into chunks, which is long for a 48 MB row.

## The heap limit

A decoded row costs 10 to 25 bytes of heap for each of its first 100,000 distinct values, so tens of thousands of busy
merchants could exhaust the heap. Indexes and decoded rows now have a fifth of it. The thresholds of the row memory limit
apply to that share too: replays pause, then give up their memory, and then writes are refused.

Refusing writes while off-heap memory is free would be a poor answer by itself. So from half of the share on, the size
limit of packed rows doubles with every further 8%, up to 128 KiB, and sweeps move rows back off the heap. A first version
jumped to 128 KiB at once. With that limit, reads of the dense scenario's cards took 167 µs on average instead of 12 to
19, because the largest rows are also read the most. That remains the cost above 74% of the share.

Closing a table hands its pages to the pool in constant time, and later allocations sort them, 256 at a time.

## The second version

Scenarios and conditions are those of replay-roofline.md; the host was overloaded, and these are ranges of single runs.

| card view | first version | second version |
| --- | --- | --- |
| live update, sparse, ns (parsing and projection included) | 929-1,288 | 990-1,154 |
| live update, dense, ns | 1,051 | 1,128-1,439, before the first two changes below |
| read, sparse; dense, µs | 8-9; 14 | 6-7; 12-16 |
| bytes a row after a replay: sparse card, device, merchant | 146, 160, 565 | 109, 95, 217 |
| bytes a row after a replay, dense card | 7,402 | 7,102 |

**Live updates are no faster, and miss their target of 750 ns.** On sparse rows, about half of their time is cache
misses: the index slot, the row, and the row that fills the gap when this one moves.

| change | result by itself | decision |
| --- | --- | --- |
| Measure a decoded row after 512 bytes of updates, not after each run | was 8% of the dense profile | kept |
| Read plain fields without calling their expression | those calls were 7 to 10% of the profile | kept |
| 192 spare bytes when a row moves, not 64 | 1,236-1,242 to 990-1,154 ns; 127 to 149 bytes a row | kept, since replay now leaves rows with no spare bytes |

**A card with full windows misses its 1.5 KiB.** The dense scenario's mean is 7.1 KB, or 4.5 KB with every row packed.
Without `merchant_count_24h` it is 1.9 KB. An exact distinct count needs about 9 bytes a value, and a busy card there
sees hundreds of merchants a day. The means are of only 402 rows, so they include partly filled pages; the compressed
checkpoint has 2.2 KB a row, and 1.1 KB without that feature. A shorter fingerprint would save the most, but would make
the count inexact more often.

## The third version: bit packing

### What a mean card is

The dense scenario has 402 cards, so its mean is not Kestrel's. `CardRowBenchmark` (the cli module's test classes) takes
cards at equal steps of rank from all 40 million, gives each its Zipf rate at 300,000 events a second, draws merchants
from 1 million and devices from 20 million, applies 31 days of live events, and sweeps as a node does. The least active
card has 39 payments a day, the median 72, and about 5% have over 512 distinct merchants a day. A sample of 20,000 cards, which
is one partition, has 539 events a card a day; the rest of the mean of 648 belongs to the 2,000 busiest cards.

The mean row took **6,972 bytes, 4,763 of them on the heap.** I had expected the exact sets to dominate. Instead the few
cards with thousands of merchants did: their rows were decoded, and their coupons took 8-byte hash slots.

`count_distinct` must be exact up to 256 values, so each such value must be identified, with its newest bucket.

### Design

- **One map for exact values and for coupons** (`BucketMap`). Keys are sorted, and stored as bit-packed gaps in blocks of
  32, with 5 bits for the bucket. It is searched in that form, so a decoded row is nearly as small as a packed one, and
  loading is a copy. Changes collect in a hash table, which is merged in once it has an eighth of the entries. A sketch
  has a map for each level, which bounds one merge to 32,768 entries.
- **Fingerprints that keep numbered ids close:** the hash of the prefix plus the number. `m-17` then takes under 3 bytes
  instead of 9, and two ids with one prefix cannot collide at all. Random ids still take 8 bytes.
- **Buckets by column,** from 12 buckets on: each cell as its difference from the column's minimum, in the bits that
  the column needs. A column that differs from an earlier one only in its condition can be stored relative to that.

### Each change by itself

Bytes a row with 2,000 cards, in the order of the changes. So few rows leave about 250 bytes a row more in partly filled
pages than 20,000 do. Sizes are exact.

| change | bytes a row | of which on the heap |
| --- | --- | --- |
| second version | 7,072 | 4,700 |
| packed maps, numbered fingerprints, columns, 8 slot sizes a doubling, no spare bytes in large rows | 2,251 | 387 |
| grow bucket pages by a quarter, and free a decoded row's spare arrays at each sweep | 2,200 | 332 |
| give `m-0` and ids with leading zeros fingerprints near their neighbors' | 1,988 | 334 |
| relative columns | 1,928 | 319 |
| rows stay packed up to 8 KiB plus 400 bytes a feature, not the larger of the two | 1,874 | 176 |

The first step's parts were not measured separately. Its 30-day buckets take 420 bytes; as varints I estimate 590.

| 20,000 cards | second version | third version | target |
| --- | --- | --- | --- |
| ids as in `kestrel.yaml` | 6,972 | **1,617** | 1,536 |
| UUIDs for merchants and devices | 7,140 | 2,478 | |

**The target is missed by 5%.** Of the 1,617 bytes, the packed distinct sets take 533, the 30-day buckets 375, the 24-hour
buckets 164, other features and section lengths 156, decoded rows and the index 202, header, key and pending updates 50,
and unused slot and page space 137.

### What it costs in time

On a 4-core AMD EPYC virtual machine whose speed varied twofold within minutes. The versions ran at the same time, three
times; those of the last four rows on one CPU, as replay-roofline.md describes. The hot key ran once, on a busy 32-core host.

| | second version | third version |
| --- | --- | --- |
| `CardRowBenchmark`, update with its share of sweeps, µs | 5.2, 4.9, 4.1 | 3.1, 4.1, 3.2 |
| `CardRowBenchmark`, read, µs | 9.1, 7.5, 10.4 | 6.0, 9.9, 6.6 |
| sparse, live update, ns | 1,735, 1,311, 1,704 | 1,447, 1,334, 1,948 |
| sparse, read, µs | 9.8, 7.6, 9.9 | 7.8, 6.9, 9.4 |
| large files, live update, ns | 1,841, 1,473, 1,677 | 1,684, 1,529, 1,766 |
| large files, read, µs | 20.4, 17.7, 18.9 | 18.3, 16.7, 18.8 |

Updates take the same time within the noise, and reads a little less. The first two rows were measured with pending updates
limited to a fifth of the state. That made sparse reads 13 to 19% faster than a third does, but updates up to 20% slower, and
a node has twelve updates for each read, so the limit is a third again. A half made dense reads 50% slower.

**One case is slower.** On one hot key whose events nearly all have new values, an update takes 813 ns instead of 499
(1,903 instead of 857 at a resolution of 1 ms), since a search of a packed block replaces a hash lookup. That cost is
constant, and is 1% of a core at 12,000 events a second. The hot row shrank from 4.8 to 1.8 MB.

Merging a read's buckets by column, not by bucket, took 8 to 19% off a read. Reusing the scratch row's sketch took 1 to 9%
off the dense read.

### What failed

- **The encoded size was no longer a measure of work.** 50,000 equal buckets took under 8 KiB, so their row came back from
  a checkpoint packed, and each read decoded all of them. A test caught it. A bucket now counts as 2 bytes.
- **One outlier widens a whole block.** The hot merchant `m-0` had a fingerprint far from the others, and its block took
  63 bits a value: 180 bytes a row. Ids with several prefixes still have one such block for each prefix.
- Blocks of 16: 13 bytes less in packed rows, and a larger index in decoded ones, for no net gain.
- A packed limit of 4 KiB: reads took 4 µs instead of 7, but rows took 2,820 bytes instead of 2,241. A decoded row has about 25 KB
  of fixed overhead.
- Merging changes after 128, not 512: 15 bytes less together with the page growth above, but slower for hot keys.
- In a simulation of the allocator, no choice of slot or page sizes saved more than 24 bytes a row.

Not built: Rice codes for the gaps, and omitting the coupons that the exact set implies. I estimate 45 bytes for each,
which together would just reach the target, at the cost of slower searches and loads. Fingerprints of 40 bits would
help UUIDs, but would make one window of 256 values in 30 million wrong.
