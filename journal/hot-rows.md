# Rows of hot keys

**Problem.** On day 35, row assembly was the largest single cost of the event loop, and a read folded 17 to 25 updates. A prototype with flat rows and no sketches had cut it to a third.
The plan was running totals for hot rows.

## Where a read's time goes

Three nodes shared three CPUs with the generator. They had day-35 rows for a quarter of `kestrel.yaml`'s keys, at its nominal rates, so each key was four times as hot as in production.
A temporary timer covered `prepareRow` to the composed answer, and left out reads over 600 µs. This is 30 s of the node with the most reads, in one run.

| view; form of the row; time since the key's last read | share of the time, % | µs | folded updates |
| --- | --- | --- | --- |
| card; base and chain; over 5 s | 23 | 50 | 17 |
| card; base and chain; under 5 s | 6 | 88 | 87 |
| card; packed; under 1 s | 11 | 86 | 49 |
| card; decoded; under 1 s | 2 | 58 | 4 |
| device; base and chain; over 5 s | 10 | 22 | 10 |
| merchant; base and chain; over 5 s | 6 | 30 | 24 |
| merchant; packed; under 1 s | 10 | 46 | 39 |
| merchant; decoded; under 1 s | 5 | 42 | 4 |
| all reads | 100 | 44 | 25 |

- **Half of the time is in rows that the replica has not read for 5 s.** No cache of hot rows reaches those.
- **A replica gets about 12 updates for each read,** whatever the key's rate, since three replicas share the reads and each has all updates. That is the floor for any form that folds each update once.
- **A decoded row with 4 new updates is not much cheaper than a packed one with 40.** It is about 170 objects, and their cache misses follow each other.
- **Cold code and scratch space matter as much.** In the same run, a node with 29% of those reads took 69 µs for each.

Summing the buckets of all windows and counting the distinct values were 4 to 6% of a read. That is all that running totals could save, so they were not built.
Folding into `count_distinct` was 19%, decoding sections 13%, and measuring evaluations for `LargeAnswerBudget` 8%. Nothing else stood out.

## Changes

| change | gain by itself |
| --- | --- |
| A row that is read four times, at gaps under 1 s, stays decoded while a quarter of the cache's heap is not used up. | Folds fell from 25 to 18 a read. Cards that were read within 0.1 s fell from 89 to 62 µs, and such merchants from 46 to 32. |
| After a slow evaluation, 16 more were measured in CPU time. Most slow ones were only descheduled, so now up to 15 of them pass first. | Its share of a read fell from 8 to 6%. |

Together, a read fell from 43.9 to 41.0 and 41.5 µs, on two nodes of one further run; rows from the base, which neither change touches, took the same time as before.
That is 6% of the reads, and about 1% of the loop. The collector's threads took 999 and 1,136 samples, beside 22,000 of the loops. **The prototype's gain was not reached.**

## Next

- If clients sent a key's reads to one replica, that replica would fold 4 updates a read instead of 12, and a hot row would be decoded once instead of three times. It conflicts with zone preference, and a failover would find cold rows.
- A scratch row need not add a value to both the exact map and the sketch of a `count_distinct`. The estimate is 4% of a read.

## Read control

Decoding, checking and encoding a read were 7% of the loop on twelve machines, with a flat profile. Shared empty arguments and one copy fewer of the features cut a read of 12 counts
in the simulator from 2,016 to 1,816 allocated bytes. A connection also no longer sums every heap share for each request, which was 4% of that 7%. Neither gain in CPU time was measured.
