# Quantiles, frequent values and decayed sums

## Problem

These three must give identical bits on every replica and in every replay, although replicas batch, merge and evict at different times.
They must also stay small for a merchant with millions of events.

## Options

Each keeps one state for each time bucket, which depends only on that bucket's events in log order. The rejected options were not built.

| function | option | verdict |
| --- | --- | --- |
| `quantile` | KLL or t-digest | Rejected. KLL is randomized, both depend on the order of merges, and they bound the rank's error, not the value's. |
| | A histogram of logarithms, as in DDSketch | Rejected: a logarithm for each event, and 5 comes back as 5.003. |
| | Round to 7 significant bits, and count | Chosen. A shift and an addition; the error is at most 0.79%, and integers up to 128 are exact. |
| `top_k` | One summary for the window | Rejected: what it has dropped would depend on when buckets expired. |
| | Misra-Gries in each bucket, cut from 513 values to 256 | Chosen. Kept counts stay at 1 or more, so a bucket of unique values still gives a list. |
| `decayed_sum` | One sum at a fixed epoch | Rejected: it overflows after 1,024 half-lives. |
| | An accumulator in `BucketSeries` | Rejected: partial aggregates and cached totals regroup the additions, which changes the last bits. |
| | Each bucket's sum at its newest event | Chosen at first, and replaced by [reproducible sums](reproducible-sums.md). |

A busy key's histogram can have 31 buckets of about 900 bins. A row that stays decoded therefore keeps its window's total, and adds or
subtracts only the buckets that enter or leave.

## Figures

One run, on three nodes that shared four cores of a busy host: 2 million events over 29 days, a quarter of them for one key. The replay is
the whole `apply --wait`, which takes 1.7 s with no history. A read is the median of 600 from Python.

| function | replay | read of 96 events | read of 499,376 events |
| --- | --- | --- | --- |
| `sum` | 2.6 s | 3.6 ms | 2.6 ms |
| `count_distinct` | 4.0 s | 3.3 ms | 3.6 ms |
| `quantile` | 2.7 s | 3.3 ms | 2.9 ms |
| `top_k` | 2.8 s | 3.3 ms | 1.9 ms |
| `decayed_sum` | 2.1 s | 3.4 ms | 2.1 ms |

The differences are within the noise. Both keys' values agreed with pandas; the quantiles differed by 0.6% and 0.2%.

## Not done

These sections have no `SectionCombiner`, so a group that has one replays without partial aggregates. That matters only for dense history,
which was not measured. A combiner is safe for `quantile` alone, since the other two depend on the order of additions.
