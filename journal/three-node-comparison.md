# Three nodes beside the first release

After the [changes to flushes](cost-of-a-flush.md), commit `6b8fc6a` uses 60% of the CPU of release 0.1.0 (`42ce57c`) at the nominal load,
where the target is 50%. Its median acknowledgment takes twice as long. None of the 39 runs had a checker violation, a refused write or
a decision that was not fresh.

## Method

The machine was an otherwise idle 32-vCPU AMD EPYC virtual machine. Three clusters ran at a time on one disk, each with 3 nodes on 6 CPUs
and its generator on 4 more. History was sparse: 3 million events. The other two clusters used CPUs 10-19 and 20-29, and other ports.

```sh
taskset -c 0-9 ./freshpipe bench --workload bench/workloads/kestrel.yaml --warm-up 25s --duration 20s --json \
    --server-cpus 0-5 --base-port 20000 OPTIONS
```

- Each scenario ran as three pairs, at different times and on different CPUs. A pair ran the two commits consecutively, and one of the
  three began with the newer commit.
- Concurrent clusters ran different scenarios, so every figure includes some interference.
- **Each commit ran its own generator.** The older has even arrivals and times acknowledgments by batch. The newer has Poisson arrivals
  and times each event.
- The host was contended during the first pair without replays, uncapped and at load factor 4 (11 s of vCPU wait), and during the
  interface and backfill runs (20 s). Other rounds had under 2 s.

The tables have every run, in order. Latencies are in ms.

## Beside 0.1.0

| options | commit | cores a node | replay multiple | context age p99.9 | read p99 | ack p50 | ack p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--replay-rate 0` | 0.1.0 | 0.89; 0.78; 0.81 | | 32; 16; 16 | 2.2; 1.8; 1.8 | 6.5; 4.9; 5.4 | 46; 20; 17 |
| | `6b8fc6a` | 0.48; 0.47; 0.52 | | 20; 20; 23 | 2.2; 2.1; 2.8 | 11.5; 10.8; 11.7 | 25; 24; 28 |
| none (5x replays) | 0.1.0 | 0.90; 0.98; 0.95 | 4.97; 5.20; 4.99 | 16; 16; 15 | 1.6; 1.8; 1.8 | 5.1; 5.5; 5.2 | 20; 18; 16 |
| | `6b8fc6a` | 0.59; 0.58; 0.58 | 5.16; 5.24; 5.18 | 21; 28; 21 | 2.0; 2.6; 3.0 | 11.8; 12.6; 12.2 | 25; 42; 26 |
| `--replay-rate max` | 0.1.0 | 1.86; 1.87; 1.93 | 116; 119; 134 | 25; 30; 30 | 3.9; 4.0; 3.8 | 7.7; 8.1; 7.6 | 34; 44; 37 |
| | `6b8fc6a` | 1.47; 1.54; 1.57 | 86; 132; 112 | 38; 29; 27 | 4.9; 3.9; 4.0 | 15.9; 13.7; 14.2 | 53; 40; 38 |
| `--load-factor 2` | 0.1.0 | 1.09; 1.12; 1.06 | 5.08; 5.02; 5.11 | 36; 31; 34 | 4.3; 3.9; 3.4 | 8.9; 9.4; 8.9 | 57; 35; 45 |
| | `6b8fc6a` | 0.78; 0.82; 0.82 | 4.92; 4.85; 4.97 | 45; 51; 49 | 4.5; 5.9; 6.2 | 13.8; 14.7; 14.2 | 60; 62; 70 |
| `--load-factor 4` | 0.1.0 | 1.35; 1.23; 1.23 | 5.07; 5.19; 4.99 | 46; 33; 39 | 6.4; 4.0; 4.9 | 17.5; 14.6; 14.3 | 63; 46; 62 |
| | `6b8fc6a` | 1.12; 1.15; 1.12 | 5.01; 5.13; 5.17 | 43; 39; 43 | 6.7; 6.0; 7.1 | 16.8; 16.8; 16.8 | 59; 49; 66 |

- **Load factors 2 and 4 miss the read p99 limit of 5 ms,** which the medians of 0.1.0 meet. That was not profiled.
- `bench` marked the 5x runs of `6b8fc6a` invalid, since not every view was promoted in so short a run. It marked those at load factor 2
  invalid for their replay rate.
- Uncapped replay of this sparse history is no faster: the ranges overlap.

## Interfaces and backfill

These are `6b8fc6a` with `--replay-rate 0`. The three scenarios ran beside each other, after all other runs. Ratios are of medians,
against that row above.

| options | cores a node | context age p99.9 | read p99 | ack p50 | ack p99.9 | against the target |
| --- | --- | --- | --- | --- | --- | --- |
| `--interface http` | 1.10; 0.92; 0.96 | 30; 20; 18 | 7.6; 4.7; 4.9 | 15.4; 12.7; 13.6 | 35; 26; 26 | Missed: 2.0x the CPU, against 1.5x. |
| `--interface kafka` | 0.68; 0.60; 0.59 | 21; 20; 20 | 2.3; 2.4; 2.8 | 19.3; 18.2; 18.1 | 42; 42; 40 | Met without replays: 1.25x. |
| `--backfill-rate max` | 1.40; 1.44; 1.44 | 27; 27; 28 | 5.1; 4.6; 4.6 | 15.9; 14.2; 14.5 | 33; 30; 31 | Missed: 1.35x the age and 1.27x the acknowledgment p99.9, against 1.25x. |

The backfill reached 69,762, 91,366 and 85,935 events/s beside the live load, against a target of 300,000.

The baseline `122a60f` was not run. Its latest comparison is [with `a23a557`](against-first-release.md#beside-the-baseline).
