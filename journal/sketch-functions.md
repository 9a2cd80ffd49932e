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

## Partial aggregates

At first a group with one of these functions, or with `group_by`, took a pass over its base for each 64 sections.
`CountCombiner` now numbers the values in one dictionary. A key's bucket lists its numbers in order, until counts are smaller. Counts lose the order that `top_k` needs
beyond 512 values, and an earlier pass's values are unknown during the scan. So the move to the row checks it, and the pass is then repeated without partial aggregates.
Buckets without updates stay encoded.

Nanoseconds a record, for a count and the feature over 30 days, on a template of 12% density with 84 segments. Each is one run on a busy host, with equal answers.

| feature | card: before; after | merchant: before; after |
| --- | --- | --- |
| `avg` of longs, as a control | 36; 36 | 18; 18 |
| `quantile` | 229; 192 | 90; 66 |
| `top_k` | 128; 113 | 81; 30 |
| `decayed_sum`, with partial aggregates in both: `StrictMath.exp`; a table | 183; 171 | 143; 110 |
| `avg` with `group_by: [country]` | 550; 367 | 400; 192 |

They stay 2 to 10 times as slow as the control. The guess that passes were the cost was wrong at this density: it is the work for each record.
A card's day has nearly as many quantile bins as payments, so at true density its partial aggregates should fill up early, and the build return to the merge.
In `scoring.yaml`, the most costly single item was `date_part`, which looked up its literal zone for each record. It no longer does.
