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

## The command's stages

A timeline of 1.2 million rows, with the nodes and the command on the same three CPUs, showed seven stages in sequence, most of which decoded all three copies of every event. Each figure is from one or two runs.

| change | stage | seconds before | after |
| --- | --- | --- | --- |
| The search for retries runs only if some event lacks a copy. | Three anti-joins | 3.7 | 0 |
| A selection of a quarter of all records scans all keys, without lists. Those scans run while the copies are compared, by two hashes from the decoder instead of MD5 over JSON. | Comparing copies, and the contexts | 13.0 | 7.8; 8.2 |
| Later queries skip the pages that have only other keys' copies. | Joining, sorting and writing | 8.6 | 7.1; 6.3 |
| All three | The command | 34.6 | 22.2; 22.0 |

The outputs are equal in every value, and in order. DuckDB now gets a thread and 500 MB for each CPU, up to eight.

**A true estimate of the events' count exhausted the memory.** With four tables of equal size, DuckDB built each hash table from the result of the previous join. The optimizer that swaps a join's sides is now off for that query.

## What remains

The nodes' profile is flat: no method has over 5%. They idle while the command joins and sorts, and for the 2.5 s in which it loads its classes.
A set of 40,000 rows takes 5.7 s, so 1.2 million cannot reach 200,000 rows/s until that fixed cost falls. Loading DuckDB's library is 0.5 s of it.
Beside two saturated clusters on one machine, six runs of the `bulk` drill had 67,000 to 80,000 rows/s.
Distributing the encoded rows into time ranges, and joining each in memory, would replace half of that last stage, but needs a Parquet writer that appends ranges.

## The command's own CPU time

For 1.2 million rows, the command took about 36 s of CPU time, and the nodes' scans 18. So six CPUs would need 6 s for the command alone, which is the whole target.

| part of the command's samples | share |
| --- | --- |
| The JIT compiler | 30% |
| DuckDB's operators, with their page faults | about 25% |
| Decoding pages for DuckDB | 17% |
| Receiving and storing pages | 17% |
| Start-up | about 10% |

The command now has a node's inlining limits, inspects no other command, loads DuckDB while it connects, and stores a page without decoding it.
With the nodes on the same three CPUs, in one run each, its CPU time fell from 31.2 to 27.4 s, and its run from 22.8 to 19.1. The changes were not separated, and the nodes were warmer in the second run.
The `bulk` drill then had 64,000 rows/s with only three CPUs for the nodes, on a busy machine. It has not been repeated on quiet CPUs.

The stages still follow each other, so the nodes and the command are each idle for half of the time. Overlapping them needs ranges of time that are joined and written in turn.
