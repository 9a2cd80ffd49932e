# Late decisions on two-core machines

## No regression

The [repeat on twelve machines](twelve-machines-in-zones.md#the-repeat) was worse than the first run, and [append rounds](append-rounds.md) and [read shedding](read-overload.md) were suspected.
Twelve nodes then shared 18 CPUs of one machine, with day-35 rows of a quarter of the keys, and no replay. Real-time processes took 35% of each CPU, in bursts of 5 ms on average.
Both features were switched every 15 s. Each figure is the median of one period, in ms, and no decision was late.

| on | context age p50 | slowest read in 100 ms | slowest acknowledgment in 100 ms |
| --- | --- | --- | --- |
| both | 53; 50; 48 | 18; 19; 18 | 84; 81; 80 |
| shedding | 49; 53; 49; 52 | 18; 18; 18; 20 | 92; 94; 88; 94 |
| rounds | 54; 50; 52 | 20; 19; 17 | 86; 83; 79 |
| neither | 51; 50; 50 | 19; 18; 18 | 99; 89; 90 |

The machines explain the difference: the repeat's bare echo had a p99 of 55 ms against 17, and one node lost over half of its CPU time. Network delay and `--decide` were not compared.

**A failed attempt** ran two clusters at once, with four CPUs for each generator. The generators fell 10 s behind in nine of ten runs. In the tenth, 5423d32d had the repeat's median age of 89 ms.

## Promotions

Each `apply` after a promotion stalled all nodes at once, for 100 to 150 ms on separate machines. The new version summed the record counts of 34,000 segments on the event loop.
A partition's `Coverage` now keeps those sums. On three loopback nodes, that step had taken 25 to 30 ms, and no other step at a promotion took 13 ms.

| other suspect | finding |
| --- | --- |
| Deoptimization | About 20 methods at a first promotion. Unchanged. |
| Row loads for minutes afterwards | The benchmark's absent keys all fell into the block of its largest row. Its template was changed. |
| Bases that are not resident | The two card versions exceed `memory_limit`, so 1.3 GB are read from disk for up to 10 s. **Unchanged.** |

A base's `RowLocator` is built as `REPAIR` work, which has no limit on CPU time, and took 0.3 to 0.4 core after a promotion. 5aa76225 made it `MAINTENANCE`.
That failed `RowLocatorTest` and had no measured gain, so it was reverted. The last run on 100 machines (84c815ab) and the restarts below still had it.

## Restarts

A restart on 100 machines took 103 and 115 s. We guessed that start-up scales with the history's files, and then that the workers' yields gave their time away. Profiles showed other causes.

| cause | change | by itself |
| --- | --- | --- |
| After any gap in its history, a replica copied each base that was newer at a peer. | It folds a gap within 1 million offsets of its base, unless a segment is damaged or the copy of that gap fails. | Base copies were 55% of recovery's CPU time in one profile. |
| A copy read each leaf of the index between its blocks, and so discarded 1 MiB of read-ahead. Replays' copies did too. | It reads 64 KiB of leaves at once. | Discarded bytes were 53% of those copies' CPU time. |
| The JDK's AES-GCM is slow until C2 compiles it, and 16 KiB records call it rarely. | Lower compile thresholds for its methods. | The first 64 MB took 123 ms instead of 779, in one run without freshpipe. |

One of three nodes was killed six times, and restarted after 25 s with each build in turn. It had two CPUs, of which real-time processes took 30%. Rows were of day 35, at 4% density
and with no replay. Merges were three times as frequent as by default, and the machine had other load.

| build | seconds to ready |
| --- | --- |
| d1a8f7f0 | 30.6; 34.7; 43.3 |
| with the three changes | 19.5; 18.6; 19.1 |

No decision was late during either build's returns. `CatchUpBudget` is unchanged, and no run showed it to be a cause.

## Leaderships that move back and forth

On 100 machines, leaders yielded 964 times in 450 s for a faster link, nearly all on the seven nodes around the busiest keys. Such a node recovers once it has yielded, and got its leaderships back 2 s later.
`LeadershipBackoff` now delays their return after each repeated slow period, from 30 s to 4 minutes. Only `SlowLeaderTest` shows it; its gain on machines was not measured.

## Not built

| idea | estimate |
| --- | --- |
| Keep rows that are read often decoded | At most 4% of the busiest loop, by its profile. |
| `TCP_QUICKACK` off after each request | 8% fewer packets at 22 requests a second on a connection, in a test without freshpipe. |
| Huge pages for the heap | 2.5 to 5.5% on one machine, and nothing on separate ones. A growing heap and a full page cache remain untested. |
