# Segment format

## Problem

History serves two opposite readers. Replay scans a few columns of everything (target: 20 million records/s a core).
Deduplication asks whether one exact event exists (target: 1 to 2 ms), possibly among millions of records of one key.
Storage should take at most 32 bytes a record, and all work must split into slices of about 250 µs.

## Method

Generated payments in one partition's card section: 20,000 skewed cards, device and merchant keys, a random 16-digit hex
id, a log-normal amount, a country and a flag; 360 records/s, 1% of them up to an hour late. A record takes 76 bytes in
the log. Temurin 25, one thread, on a 32-core AMD EPYC virtual machine that was **busy with other work** (load average
12 to 35). Sizes are exact. Times vary by a factor of two between runs, so they show only large differences. The harness
was a throwaway program and is not in the repository.

## Parquet against a format of our own

DuckDB 2.0 wrote the same rows, sorted alike, with zstd level 1. Hardwood 1.0.1 read them from the page cache with one
decoding thread beside the caller. Segments were read from memory. The large file has 2,095,800 records.

| format | bytes a record: 1,400 records | large file | million records/s: 3 fields | 6 fields | finding one stored event, p50 |
| --- | --- | --- | --- | --- | --- |
| Parquet V1, row groups of 122,880 | 24.8 | 22.0 | 12.3-15.2 | 8.6-10.2 | 16 ms |
| Parquet V2, row groups of 122,880 | 25.2 | 20.0 | 10.9-13.5 | 7.0-10.3 | 17 ms |
| Parquet V2, row groups of 2,048 | | 20.7 | 4.7-5.8 | 3.7-4.8 | 3.6 ms |
| segment, with its 1.8-byte filter | 25.5 | 21.4 | 10.7-20.9 (20.3 and 20.9 once compiled) | 12.5-13.7 | 0.06 ms; 0.6 ms without the cache |

Scans also read key, offset, backfill flag and event time. The Parquet lookup used Hardwood's filter on key, time and id
on an open file. I did not try a filter of our own beside Parquet files, or a writer with page indexes.

Size does not decide: Parquet V2 is slightly smaller. Its row group size trades scans against lookups, and neither
setting met both targets. Writing it through DuckDB also needs a 77 MB native library and one blocking call with its own
file access, which cannot be sliced or simulated. So segments have their own format: small blocks for lookups, grouped
by column into stripes for large reads. The price is that no outside tool reads them.

Bytes a record in the large segment: id 8.2, merchant 2.9, time 2.5, offset 2.3, amount 2.1, filter 1.8, device 1.0,
country 0.4, flag 0.2, key runs 0.1. Random event times over 30 days give 23.2 in all; a single hot key gives 24.7.

## Scan speed

A profile put 58% of a scan in zstd. Each row has the medians of three runs, started together with the other rows' runs.

| variant | bytes a record | million records/s, 3 fields | 6 fields |
| --- | --- | --- | --- |
| everything through zstd | 21.73 | 22.2, 16.8, 18.7 | 10.5, 11.2, 10.0 |
| only: planes with 48 or more distinct bytes uncompressed | 21.67 | 19.7, 18.8, 20.1 | 11.9, 12.2, 11.8 |
| only: a dictionary for up to 64 strings | 21.59 | 17.9, 20.4, 18.2 | 11.0, 16.1, 9.8 |
| both (chosen) | 21.55 | 17.7, 22.5, 28.1 | 13.5, 14.9, 12.1 |

The 3-field differences are within the noise. Timing pages alone is clearer: uncompressed planes took the amount from 4.7
to 0.7 ns a record, the offset from 7.4 to 4.8 and the time from 7.7 to 5.4; the dictionary took the country from 6.7 to
4.2. Columns of many distinct strings cost about 12 ns a record each, and remain the limit.

Wrong guess: my first threshold was 224 distinct bytes, and gained nothing. Zigzag makes positive deltas even, so the
lowest plane has at most 128 distinct bytes (64 for offsets, with the backfill bit), and it still went through zstd.

From disk, cold, on one thread that also waits for its reads, scans of 3 fields reached only 7 to 15 million records/s.
Reading the next stripe while decoding is the obvious next step; it has not been tried.

## Lookups

Time ranges alone do not prune: with 1% late events, nearly every block's range reaches an hour back. So each section
has a Bloom filter in which a probe reads one page. A hit on a hot key would still leave thousands of blocks, so events
in single-key blocks get a second entry, hashed with the block's index, in the same page. That costs 1.75 bytes more for
those records only. I considered a filter for each block (thousands of reads for a hot key) and a hash index (about 3
bytes for every record), and built neither.

4 million records in 7 files on disk, outside the page cache; milliseconds, p50 / p99 of 500 lookups:

| data | new late event, 64 MiB cache | no cache | duplicate, 64 MiB cache | no cache |
| --- | --- | --- | --- | --- |
| in time order | 0.04 / 5.8 | 1.3 / 16 | 0.7 / 9.2 | 2.6 / 15 |
| one hot key | 0.5 / 7.5 | 2.4 / 15 | 1.2 / 14 | 4.3 / 22 |
| random time order | 0.2 / 5.7 | 1.3 / 11 | 0.6 / 8.5 | 2.4 / 11 |

The cache started empty. An earlier run with 52 files, most of them unmerged, took 11 ms for a new late event with no
cache and 0.16 ms with it, so the cache is not optional. An event that is days late probes every later segment that
holds equally late events; that was not measured at full scale.

A backfill that looks up each 5,000-record batch pays 0.6 µs a record in time order. In random order it probes every
filter: 5.7 µs a record on average while history grows to 4 million, and more as segments are added.

## Writing

Sealing takes 1.4 to 2.9 µs a record, including JIT warm-up. Runs of 512 records are sorted in one slice each, and then
go through the same heap merge as segments do. From seals of 1,400 records to a full segment, all merges together take
4.7 µs a record. Slices took 0.1 to 0.23 ms at the median and 0.9 to 2.6 ms at p99, including disk calls. One seal slice
in each process took 0.5 to 0.8 s, probably zstd's first use.

## Two mistakes in the first design

- It bounded the event times in a gap by the next source time plus 5 minutes. But that limit is judged before the
  fan-out, and a leader refuses only what is an hour ahead. Each summary now carries a bound for its whole log prefix,
  which is exact unless the preceding offsets were missing at the seal.
- It merged a segment 3 minutes after its source time. In an idle partition, a restart counts back from the last record,
  and would have loaded a whole merged segment as recent ids. The 3 minutes now count back from the last sealed record.

## Version 2: an encoding for each kind of column

Clusters stored 35 to 37 bytes a record, not the 21 to 25 above. I suspected small unmerged segments. A breakdown by column
showed the data instead: the benchmark's event ids are UUIDs with 16 random bytes, not 8, two fifths of its events have a
random double, and its times spread over 30 days. zstd also coded several planes with one Huffman table.

Bytes a record in the sparse scenario of replay-roofline.md (7.2 million records in 180 files). Columns are independent, so
each row is that change's own gain.

| column | change | version 1 | version 2 |
| --- | --- | --- | --- |
| event id | four bits for each hexadecimal digit that varies | 18.78 | 16.09 |
| other entities' ids | a common prefix and a number; a tag for a repeated value | 4.01 | 2.62 |
| event time | predicted from the offset, by the block's median slope | 3.86 | 2.80 |
| offset | differences modulo the block's range; no bit for a common flag | 2.05 | 1.68 |
| keys and run lengths | front coding | 1.27 | 0.78 |
| other fields | bit packing in up to four widths, and no number for a null | 5.44 | 4.72 |
| filter and index | unchanged | 2.00 | 2.00 |
| total | | 37.41 | **30.69** |

In the [soak test](soak-test.md), whose three nodes seal, merge and expire live and backfilled records, history went from
36.5 to **30.2** bytes a record and replica. The random ids are 16 of those, so little is left to gain.

Bit packing finds no repetitions, and would store four distinct 60-bit numbers in 7.5 bytes each. So a column that packs
to more than 3 bytes a value is also encoded as before, and the smaller page is kept. The encoding is a byte of each page,
so version 1 needs no separate reader. Most pages no longer pass through zstd, which also made replay 1 to 12% faster.
A lookup now decodes the offsets too, since the times depend on them.
