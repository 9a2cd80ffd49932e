# Figures of release 0.3.0

[Benchmarks](../docs/benchmarks.md) has the method and the main columns. This entry has the commits, the other columns and the earlier runs. Times are in ms.

## The release candidate

2fffc0db alternated with a56d9d96 (0.2.0), each with its own generator. The scenarios rotated among the sets of CPUs. No run had a violation or a refused write, and none was discarded.

| load | build | read p50 | ack p50 | ack p99.9 | generator lateness p99 |
| --- | --- | --- | --- | --- | --- |
| factor 1 | 0.2.0 | 1.0; 1.4; 0.9 | 17; 20; 16 | 67; 61; 70 | 1.9; 3.3; 2.3 |
| | 2fffc0db | 3.6; 0.7; 0.6 | 42; 15; 14 | 203; 44; 46 | 9.5; 1.0; 1.0 |
| factor 4 | 0.2.0 | 5.8; 7.5; 6.7 | 41; 51; 41 | 217; 264; 234 | 2.6; 3.7; 2.9 |
| | 2fffc0db | 9.5; 1.3; 1.1 | 70; 25; 21 | 382; 97; 84 | 9.0; 1.4; 1.3 |
| factor 5 | 0.2.0 | 22; 25; 18 | 107; 130; 92 | 367; 482; 343 | 3.8; 6.1; 4.1 |
| | 2fffc0db | 12; 2.3; 1.4 | 84; 34; 27 | 615; 132; 102 | 8.5; 1.9; 1.3 |
| factor 16, 21 CPUs | 2fffc0db | 3.0; 1.9; 1.6 | 42; 30; 23 | 84; 69; 57 | 2.8; 1.9; 1.4 |

- **Steal time was unequal,** so the gain at factors 4 and 5 is overstated. The quieter runs of 0.2.0 below held a p99.9 under 100 at factor 4.
- Factor 4 missed 100 ms here, and met it in all three runs of a308f9f8 [beside the baseline](against-baseline.md#release-030), where no cluster ran at factor 5.
- 0.2.0 was not run again on 21 CPUs.
- `--decide` took 3.16, 2.64 and 2.62 cores, beside 2.78, 2.28 and 2.25 for plain writes and reads. Its p99 is above that of [1ecfcd0e](urgent-flushes.md#the-release), on another host.
- The interfaces are a308f9f8: 1.77, 1.69 and 1.67 cores with the Java client; 2.96, 2.79 and 2.89 over HTTP; and 2.19, 2.06 and 2.17 with the Kafka port.
- The day-35 runs are e2f0eb3e, and each release seeded its own template. **Its slowest replay reached 3.57x at factor 1, with four cores idle, where 0.2.0 reached 5.15x.** That was one run of 20 s, and was not traced.

The next sections are from earlier development builds.

## Beside 0.2.0

Three nodes on an idle 32-core machine, with sparse rows and 5x replays. The releases ran alternately, and the table has every run.
A load is held if every decision is fresh, context age p99.9 is under 100 ms, and the replays reach 5x. A bound of 0.3.0 is the
[sum of clocks](../docs/guarantees.md#suspended-machines), which doubles the median age.

```sh
./freshpipe bench --workload bench/workloads/kestrel.yaml --server-cpus 0-5 --load-factor 1 --warm-up 25s --duration 20s --history-events 600000
```

| CPUs, load factor | release | not fresh | context age p50 | p99.9 | read p50 | read p99 | ack p50 | cores, all nodes | replay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6, 1 | 0.2.0 | 0 | 10; 11; 11 | 34; 30; 30 | 0.7; 0.7; 0.7 | 4.0; 4.3; 4.1 | 13; 14; 14 | 2.61; 2.81; 2.68 | 5.9; 5.9; 5.8 |
| | 0.3.0 | 0 | 22; 24; 22 | 58; 68; 59 | 0.6; 0.8; 0.6 | 3.8; 5.0; 3.5 | 24; 26; 24 | **2.46; 2.53; 2.40** | 5.7; 5.9; 5.5 |
| | `--decide` | **83**; 0; 0 | 5; 5; 5 | **infinite**; 13; 17 | 5.1; 4.8; 4.8 | **49**; 8.9; 9.1 | 16; 15; 15 | 2.43; 2.33; 2.38 | 5.4; 6.0; 5.8 |
| 6, 4 | 0.2.0 | 0 | 17; 17; 17 | 99; 94; 83 | 2.4; 2.4; 2.3 | 18; 16; 14 | 23; 25; 23 | 4.12; 4.25; 4.14 | 4.2; 4.4; 4.4 |
| | 0.3.0 | 0; **17**; 0 | 24; 27; 22 | 92; **258**; 96 | 1.2; 1.7; 1.0 | 8.6; **16**; 7.5 | 28; 33; 26 | 4.35; 4.39; 4.20 | 5.5; 5.3; 5.3 |
| 6, 5 | 0.2.0 | 0.1%; 4.1%; 0.7% | 32; 56; 39 | infinite | 6.1; 12; 8.2 | 33; 74; 47 | 43; 71; 51 | 4.38; 4.50; 4.38 | 3.9; 3.8; 3.7 |
| | 0.3.0 | 0 | 27; 32; 26 | **110; 201; 132** | 1.6; 2.4; 1.4 | **12; 16; 13** | 31; 39; 29 | 4.82; 4.76; 4.79 | 5.2; **4.9**; 5.3 |
| 21, 10 | 0.2.0 | 37%; 49%; 39% | 197; 404; 224 | infinite | 39; 49; 42 | 177; 170; 165 | 230; 369; 244 | 5.23; 5.16; 5.01 | 1.8; 0.4; 0.2 |
| 21, 16 | 0.3.0 | 0 | 22; 22; 21 | 54; 55; 53 | 1.8; 1.8; 1.7 | 5.2; 5.4; 4.6 | 36; 35; 34 | 13.3; 12.9; 13.2 | **4.2; 4.1; 4.6** |

- These runs precede [append rounds](append-rounds.md), which lower ack p50 to 16 at factor 1, and [one rate cap for each node](rate-cap.md), with which factor 16 is held.
- Factors 1, 4 and 5 ran side by side on separate CPUs. The second such round of 0.3.0 had 60 s of steal time, and the others under 8.
- On 21 CPUs, a node of 0.3.0 has six [shards](../docs/development/architecture.md#shards), and starts with a heap of 5.25 GiB instead of 1.5.
- The first `--decide` run shared its disk with a second cluster, which started, loaded 2 million events and wrote a training set of all three views.
- The generator and checker of 0.3.0 take less CPU time for the same load.
- With `hot-key.yaml` on six CPUs, one key served 48,000 reads/s beside 48,000 events/s: all fresh, with read p99 3.5 to 3.8 in three runs of 25 s.

## Backfill and training sets

Three new nodes share six CPUs, and the command has six others. The rows are payments of `kestrel.yaml`, with all of its features.
Times include the command's start. The commits ran alternately, and the table has every run.

```sh
taskset -c 6-11 bench/drills/run.py bulk --server-cpus 0-5 --history-events 1200000
taskset -c 6-11 bench/drills/run.py bulk-live --server-cpus 0-5 --history-events 450000
```

| figure | 5423d32d | 95ae4021 | target |
| --- | --- | --- | --- |
| [training set](training-set-rate.md) of 1.2 million rows, rows/s | 54,000; 72,000; 74,000 | **78,000; 92,000; 102,000** | 200,000 |
| its CPU seconds: nodes + command | 40 + 56; 38 + 52; 40 + 49 | 31 + 40; 32 + 31; 28 + 28 | |
| training set of 40,000 rows, s | 4.8; 4.7; 4.4 | 5.4; 4.2; 4.2 | |
| [backfill](backfill-limits.md) of 1.16 million rows, rows/s | 119,000; 119,000; 114,000 | **105,000; 112,000; 114,000** | 500,000 |

`bulk-live` ran once, on other CPUs beside the first run of 95ae4021. Each row is 15 s of the nominal load, with no replay. The target is 1.25 times the first row's age.

| beside the load | rows/s | context age p99.9 | read p99 | not fresh |
| --- | --- | --- | --- | --- |
| nothing | | 64 | 2.5 | 0 |
| a training set, for 14.6 s | 56,000 | 67 | 4.9 | 0 |
| a backfill, for 6.7 s | 67,000 | **123** | 8.9 | 0 |

In an earlier run with three clusters on one machine and 50 s of steal time, **8 to 15% of decisions were not fresh** beside either.
