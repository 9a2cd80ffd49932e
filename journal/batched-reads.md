# What a read waits for

**Problem.** At load factor 7, reads took 38 to 50% of each node's event loop and folds 24%. A read took 15 to 20 µs, and earlier profiles had blamed cache misses.

## Method

The host was shared, and equal runs differed by a third. So a temporary switch alternated the designs within one process: every round of `LivePathBenchmark`, or every quarter of a second in a node. Repeats then agree within 1%.

| part of a read in a node | share | roofline |
| --- | --- | --- |
| Checks, clock baselines, budgets and the answer's encoding | 30% | 1 µs |
| Finding the chain, the cached row and the base's row, and copying them | 26% | 4 dependent misses at 220 ns: 1 µs |
| Decoding the row, and folding about 20 updates | 31% | 2.6 µs when the same read is repeated at once |
| Evaluating the features | 13% | 1.1 µs when repeated |

So the limit of this design is about 6 µs. The table of the benchmark shows where the rows' part goes:

| form of the row | share of reads | µs for a card; a device; a merchant |
| --- | --- | --- |
| Base and chain | 59% | 10; 7; 9 |
| Packed | 9% | 24; 14; 14 |
| Decoded | 30% | 26; 11; 15 |
| Cached by this read | 2% | 51; 32; 42 |

## What failed

**Prefetching the rows of a poll's reads together gained 0.5%** in the benchmark, and 2 to 4% of the reads in a node, with batches of 24 to 30. It loaded the replicas' state, the index slots, the chains' nodes and the rows in short loops, one step for all reads at a time.
The loops took 3 µs a read, and the read then took 3 µs less. A miss takes 220 ns alone and 25 ns among many here, but one read already overlaps its three lookups, and the loops' own code is cold.
The thirtieth read of a batch was only a tenth faster than the fourth, so batches do not warm the code either. The code was removed.

**Sending all reads of a partition to its first replica** lowered the rows' part of a read by 27% in the benchmark, since only that replica then caches and folds them. A cluster showed no gain, so the client is unchanged.
These are three alternated runs of 20 s, on six cores and 600,000 events of history. Two other clusters ran on the same machine, and no run held its load.

| load | routing | nodes' cores | slowest replay | decisions not fresh | context age p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| factor 10 | as it is | 4.83; 4.94; 4.90 | 4.1x; 4.2x; 3.3x | 6.5%; 2.3%; 11.3% | |
| | first replica | 4.81; 4.94; 4.82 | 4.4x; 3.6x; 3.4x | 1.3%; 8.4%; 14.1% | |
| factor 7, `--decide` | as it is | 4.69; 4.53; 4.77 | 4.7x; 4.7x; 4.2x | 0; 0; 0 | 62; 55; 72 |
| | first replica | 4.50; 4.76; 4.80 | 4.6x; 4.5x; 4.6x | 0; 0.1%; 0 | 55; none; 63 |

With `--decide`, only the replays miss their target. At factor 10, the clients sent more hedges than there were decisions, which also undoes such routing.

**Never keeping a row decoded** made the benchmark's reads about a fifth slower.

## Changes

| change | gain by itself |
| --- | --- |
| A decoded row's sections are loaded together, before its updates | 3.5% of the benchmark's read. |
| Empty sections stay closed, a list of one page skips its page table, a cached row is looked up once instead of five times, and it is measured a quarter as often | About 4% together. They were not separated. |
| Small bases get their `RowLocator`s without a pause. One for each housekeeping could not follow a promotion every few seconds. | Searches of blocks, 3.8% of the loop, left the profile. |
| Arrays in place of hash maps for a partition's replica and clock peers, and a remembered result of the check of its log start | The three had taken 2.5% of the loop. The gain was not measured. |
| One checksum call for each block of a base | Two calls for each row had taken 2% of a replay. |
