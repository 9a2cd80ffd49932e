# The rate of a training set

**The target of 200,000 rows/s on six cores is missed.** [Benchmarks](../docs/benchmarks.md#backfill-and-training-sets) has the current figures.

## The roofline

The target allows 30 µs of CPU time for a row. A row of `kestrel.yaml` needs three answers, which take 5 µs in the code that serves reads, and
three projections, at 0.7 µs. Decoding its records takes 1 µs, and DuckDB's join, sort and Parquet writer about 6. With these parts, six cores
could reach about 450,000 rows/s.

## Attempts

Profiles of 2.1 million imported payments on four CPUs, one run each, in µs for a row. The outputs before and after are equal in every value, and in order.

| change | part | before | after |
| --- | --- | --- | --- |
| Pages stay undecoded in a checksummed file, which a table function reads. | Decoding, appending and committing | 18 | 4.8 |
| The join is on two hashes, and lists are built after the sort. | DuckDB's final query | About 6 | About 7: no gain, and it still spills |
| No pass in order of arrival if no selected event is live, and no fold after a key's last row. | Reading and projecting | 5.7 | 3.6 |
| Loops instead of streams for incomplete features. | Composing answers | 1.1 | 0.7 |
| All four | The command; the scans | 30; 14 | 18; 11 |

Scans now also queue while the next entity's keys are listed. That was not measured by itself.

The `training` drill passed again: 1 million rows, 6 faults, and 2,999,857 equal results.

## What failed

- **Eight DuckDB threads** exceeded its 2 GB with 4.2 million rows. Six finished, at 97,000 rows/s with the nodes on the same six CPUs. The limit is four again.
- **A test relied on slow exports.** It imported events that were dated 20 s ahead, after the tests before it had taken that long.
- **The first run beside live load** had three clusters on one machine, with 50 s of steal time. Their baselines had a p99.9 of 62 to 67 ms. Beside a backfill or a training set,
  8 to 15% of decisions were not fresh. Backfills in a later run with 1 s of steal time had at most 6 such decisions, with other batch limits.

## What remains

The nodes' profile is flat: no method has over 5%. The nodes idle while the command joins and sorts, which spills from about 2 million rows on.
Distributing the encoded rows into time ranges, and joining each in memory, would remove the spills, but needs a Parquet writer that appends ranges.
Omitting the key lists would save about 2 µs, but a small stream would then read all history of its entities. Neither was built.
