# Replay of true-density history

## Problem

Three 30-day replays must end in two hours, with the 0.13 to 0.29 core that [live work left](twelve-machines-day-35.md). A mean
partition has 1.07 billion records, and took 54 to 61 core-seconds, or 20 core-minutes a node. The busiest merchant's has 37
billion, for one thread. No replay of such history had run beside live traffic.

**Method.** `TemplateReplayBenchmark` folds a template of `bench seed` on one thread, with the node's JVM options and direct reads.
It prints CPU time, and a checksum of every key's answers at 11 times. All variants below gave the checksums of the old code. The
hosts are AMD EPYC (Zen 5) virtual machines, on which equal runs differ by 20%.

## Each step

Core-seconds for a mean partition. Each row is one run, and includes the rows above it.

| step | host | card | device | merchant |
| --- | --- | --- | --- | --- |
| before | 2 cores | 43.4 | 12.5 | 5.2 |
| less work for each record and run (see below) | 2 cores | 35.7 | 10.9 | 3.8 |
| 48 sections in a merge, not 16 | 2 cores | 35.0 | 10.9 | 5.0 |
| partial aggregates for old history | shared, 32 cores | 28.2 | 8.7 | 2.8 |
| keys searched in sequence before the hash table | 4 cores | 16.8 | 6.7 | 2.4 |

The old and the final code, alternated three times on a machine that also ran a load generator:

| replay | before | after |
| --- | --- | --- |
| card | 35.8, 38.2, 36.0 | 20.2, 19.3, 23.1 |
| device | 12.9, 11.8, 12.7 | 7.1, 7.7, 8.7 |
| merchant | 5.2, 5.0, 5.5 | 2.6, 2.7, 2.8 |
| only `merchant_count_24h` | 2.5, 2.7, 2.9 | 1.1, 1.1, 1.2 |
| only `spend_24h` | 0.36, 0.33, 0.39 | 0.28, 0.25, 0.29 |

Sparse history is unchanged, at 236 to 254 ns a record of `card-only.yaml` against 248 to 251.

The second row has four changes, which were not timed apart:

- A block whose records share one bucket of every feature skips its time and offset columns. Late events prevent that in
  an estimated half of the blocks.
- Bounds and presence are known for a whole block, so a run needs no pass to find them.
- Two packed numbers are read with one load.
- While a base is written, a distinct counter collects its values, and merges them sorted.

## Wrong guess: instructions are the cost

We expected those changes and the wider merge to gain a factor of three. They gained 20%, and the profile moved to each first
access of an array. A merge holds a decoded block of every section, 2 to 3 MB in all, and reads 20 records from each in turn.
So a block has left the cache before it is used. A narrow merge fails too: one segment a pass took 61 s, over half of it for rewriting rows.

`CombinedFold` instead scans one section at a time. It reduces each run to a partial bucket, a bit mask of distinct values or
a last value, in flat arrays. It moves those to the base after 22 MB (on an 8 GiB machine) or 30 s.

| alternative | why not |
| --- | --- |
| Keep all rows decoded between passes | An estimated 160 MB a build, and a dozen dependent loads for each run. Not built. |
| Keep a few hundred rows open, and visit each section in turn | Any one of them may reach the row size limit. Not built. |
| Partial aggregates for the last 25 hours too | Little is reduced there. On a 4% template the card view took 8.7 s against 4.8, and 4.7 with 400 MB. |
| Each replica folds a third of the busiest partition | Needs mergeable rows and a new protocol, and one thread is enough. Not built. |

So the merge stays for recent and short history, and wherever a `first`, a `last_n` or a string's `min` or `max` is in its
window. A build also returns to it if the partial rows fill up early, as with a 30-day distinct count of many values.

The first key dictionary was a plain hash table, and took a fifth of the time in cache misses. Every section lists its keys in
the same order, so the next key is nearly always a few ids further.

## The busiest partition

`--busiest-partition-percent 1` has 366 million records, in segments of the real composition. Warm core-seconds:

| view | before | after |
| --- | --- | --- |
| merchant | 6.2 | 2.8 |
| card | 1.5 | 1.9 |

The card view is slower on this sample, whose keys have a hundredth of their events in each bucket, which leaves little to
reduce. The whole partition should not have that loss, but no disk here holds it.

A 24-hour distinct count of that merchant's cards is the most costly single feature. Each batch of values rewrote its
whole sketch, so a table of each coupon's newest bucket now drops the values that cannot change it. On a 10% sample it took
32.7 s before, 24.9 s with batches, 10.9 s with the table, and 9.4 s with separate loops and 15-digit parsing. A third of the rest
formats ids as text and parses them again.

## Beside live traffic

Three 2-core, 8 GiB machines with TLS and default settings, and a generator machine with the full load of `kestrel.yaml`. The three
replays started together, and each view's next replay was paused. Each row is one run. Times are minutes until the promotion.

| build and history | merchant | device | card | cores for replay | decisions not fresh | context age p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| just before 63d37a4: true density in all 60 partitions | 9.2 | 17.9 | 24.9 | 0.40 | 0.096% | not recorded |
| 41507a7: the same | 5.6 | 11.7 | 18.3 | 0.53 | 0.0013% | 53 ms |
| 635d511: 1% of the busiest partition in each, so a fifth of it on a node | 5.9 | 3.0 | 5.3 | 0.42 | 0 | 63 ms |

The last two columns cover whole runs, which lasted 28 and 7 minutes in the last two rows. No run had a violation, but the first was stopped before its read-back. Its generator's machine also ran the timings above, and
nearly all of its late decisions fell in those minutes. An earlier build got 0.18 core, and its first 9 minutes extrapolate to an hour.

After the replays of the first two runs, one changed card feature was `READY` in 4 and 5 s for a 1-hour count, 33 and 28 s for a
24-hour sum, and 60 and 49 s for a 24-hour distinct count.

**Extrapolations, at 0.4 core.** The whole busiest partition takes one node 30 minutes. Three replays that include it take 35
minutes if its two peers fold that node's other partitions, and 55 if they fold none. A 24-hour distinct count of that merchant's cards
takes 4 to 5 minutes, so it misses its target on a node with less spare CPU time. That merchant's 12,000 live events a second were
in none of these runs, and leave its nodes less.

## What is left

Decoding pages is 32% of the time, partial aggregates 22%, the last 25 hours 16%, and file access 10%. The segment format sets
the first: an event time can be decoded only after its offset. A list of each block's late records would let every
block skip both.

Replays still get equal shares, since other weights end no fixed set of replays sooner. A view of more than 32 streams
overflowed the merge's arrays, which now grow with the view.
