# Reproducible sums

## Problem

A training row must equal the served answer bit for bit. A review of the design suspected doubles and large distinct counts.
Sums of doubles were compensated, and variances merged pairwise. Both change in their last bits when additions are regrouped, which a
replay's partial aggregates do, and so do the rollups of a longer window in the same group. `DenseReplayTest` hid that with a tolerance of 1e-9.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Always add in log order | No partial aggregates, so any view with a double replays 3 to 4 times slower. The result still depends on the group's rollups. |
| An exact accumulator | 2,100 bits for a sum and 4,200 for squares, or a variable size, which partial aggregates cannot have. A decayed sum has no limit at all. |
| Integer bins at fixed exponents | Chosen. |

`BinnedSum` splits each term into bins of 62 bits, adds those as 128-bit integers with no carry between bins, and keeps the highest three.
Which bins survive depends only on the largest term, and a bin's content only on the set of terms. A cell takes 56 bytes decoded, and a bucket with one value is stored as that double.

- `stddev` keeps a second sum of the exact 106-bit squares, and subtracts as `BigInteger`s.
- `decayed_sum` adds `value * 2^(event_time / half_life)`. A fixed epoch had been rejected because it overflows, but a bin's number is a 61-bit integer.
  It is now an ordinary accumulator, with partial aggregates and rollups, and a read takes one `exp` instead of one for each bucket.
  The division by the read's weight uses 62 bits, so one event of age 0 returns its exact value.

The cost: 1e100 + 1 + 1 - 1e100 was 2, and is now 0, as in a plain sum. Up to 1e37 it stays 2. [A later fix](bugs/views-and-catalog/sum-drops-small-terms.md) keeps the dropped terms.

A section in the new encoding starts with a varint of non-minimal length. Earlier sections are converted when they are read, and keep their rounding until they expire.

## What was not wrong

`FoldDeterminismTest` compares live rows, replayed rows, and a fold of each feature alone, one record at a time. It found no difference in `count_distinct`
(up to 600,000 events of one key), `quantile`, `top_k` beyond 512 values a bucket, or the ordered functions (900 seeds with mostly late, early and imported events).
The manual's exception for distinct counts was unnecessary. `top_k` beyond 512 values in a bucket depends on log order, and on nothing else.
