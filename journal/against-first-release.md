# Against the first release

Under load, commit `a23a557` uses as much CPU as release 0.1.0 (`42ce57c`), where the target was half. Its read p99 is higher in four of
five scenarios. **One of its 30 runs had [8 checker violations](#checker-violations).**

## Method

The machine was an otherwise idle 32-vCPU AMD EPYC virtual machine. Three sequences of runs shared its disk, each with 3 nodes on 6 CPUs
and its generator on 4 more. Each sequence alternated the commits, and the second began with the newer one. History was sparse:
3 million events.

```sh
taskset -c 0-9 ./freshpipe bench --workload bench/workloads/kestrel.yaml --warm-up 25s --duration 15s --json --server-cpus 0-5 OPTIONS
```

- **Each commit ran its own generator.** The older has even arrivals and times acknowledgments by batch. The newer has Poisson arrivals
  and times each event. These runs do not separate that difference from the nodes'.
- A row's three runs were within minutes of each other, and interfered with each other. Comparisons between scenarios are weaker than
  those within one: `a23a557` was slower at load factor 2 than at 4.
- `bench` marked the 5x runs of `a23a557` invalid, since not every view was promoted within 15 s. It marked those at load factor 2 invalid for
  their replay rate.

The tables have every run. None had a refused write or a decision that was not fresh. Latencies are in ms, and cores are of all three nodes.

## Beside 0.1.0

| options | commit | cores | replay multiple | context age p99.9 | read p99 | ack p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| `--replay-rate 0` | 0.1.0 | 2.48; 2.33; 2.46 | | 16; 15; 15 | 1.7; 1.5; 2.2 | 15; 13; 15 |
| | `a23a557` | 2.44; 2.46; 2.38 | | 16; 17; 16 | 2.2; 2.5; 2.5 | 12; 14; 15 |
| none (5x replays) | 0.1.0 | 3.17; 2.97; 3.10 | 5.22; 5.28; 5.28 | 24; 18; 22 | 3.3; 2.8; 3.2 | 36; 25; 32 |
| | `a23a557` | 3.01; 3.17; 3.07 | 5.31; 5.17; 5.17 | 34; 27; 38 | 6.0; 4.3; 6.4 | 40; 28; 45 |
| `--replay-rate max` | 0.1.0 | 5.20; 5.26; 4.98 | 67; 91; 59 | 72; 32; 54 | 10.3; 4.5; 10.1 | 91; 43; 71 |
| | `a23a557` | 5.08; 4.50; 4.83 | 76; 38; 66 | 59; 72; 37 | 9.2; 13.3; 6.0 | 79; 86; 54 |
| `--load-factor 2` | 0.1.0 | 3.39; 3.37; 3.59 | 4.93; 5.04; 4.99 | 33; 42; 40 | 4.3; 4.2; 4.5 | 62; 62; 61 |
| | `a23a557` | 3.44; 3.81; 3.36 | 4.67; 4.71; 4.80 | 98; 89; 131 | 17.3; 14.6; 16.5 | 110; 117; 150 |
| `--load-factor 4` | 0.1.0 | 4.13; 4.35; 4.36 | 5.00; 5.08; 5.23 | 54; 69; 64 | 6.7; 10.4; 12.9 | 85; 112; 85 |
| | `a23a557` | 3.97; 4.11; 4.18 | 5.22; 5.25; 5.24 | 47; 73; 61 | 8.7; 14.8; 13.5 | 67; 115; 75 |

Load factor 4 misses its target by read p99, whose limit is 5 ms. At load factor 2, read p99 is almost four times that of 0.1.0. That was
not profiled.

Idle CPU is from `/proc`, over 8 s that began 20 s after the pipeline was applied to a new cluster:

| cores a node | 0.1.0 | `a23a557` |
| --- | --- | --- |
| without the JIT compiler's threads | 0.088; 0.081; 0.084 | 0.054; 0.050; 0.057 |
| all threads | 0.110; 0.104; 0.105 | 0.135; 0.130; 0.135 |

## Interfaces and backfill

These are `a23a557` with `--replay-rate 0`. Ratios are of medians, against that row above.

| options | cores | context age p99.9 | read p99 | ack p99.9 | against the target |
| --- | --- | --- | --- | --- | --- |
| `--interface http` | 3.91; 4.04; 4.06 | 19; 22; 20 | 10.0; 11.3; 10.6 | 19; 24; 21 | Missed: 1.65x the CPU against 1.5x, and read p99. Its reads are `latest`. |
| `--interface kafka` | 2.91; 3.08; 3.29 | 19; 18; 18 | 2.7; 2.9; 2.5 | 27; 20; 27 | Met without replays: 1.26x. |
| `--backfill-rate max` | 5.04; 4.82; 4.68 | 49; 43; 42 | 10.2; 8.8; 8.9 | 57; 58; 49 | Missed: 2.7x the age and 4.0x the acknowledgment latency, against 1.25x. |

Beside the live load, the backfill reached 69,357, 55,833 and 50,962 events/s, against a target of 300,000. Loading the history before
the live load took 19 to 27 s, or 111,000 to 156,000 events/s. In 0.1.0 it took 20 to 27 s.

One earlier 10 s run of each interface had 5x replays, on 7085f72 with 100,000 events of history in tmpfs. Both were invalid, at 4.1x
and 4.3x. HTTP used 5.34 cores, with a read p99 of 36 ms and 7 late decisions. Kafka used 4.32, with 5.7 ms and none.

## Beside the baseline

This experiment had another such machine, and `--warm-up 20s`.

| options | commit | cores | replay multiple | context age p99.9 | read p99 | ack p99.9 | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none (5x replays) | `122a60f` | 3.05; 3.12; 2.88 | 5.15; 5.08; 5.14 | 43; 23; 41 | 4.6; 4.1; 4.2 | 56; 27; 55 | 0; 0; 0 |
| | `a23a557` | 2.53; 2.84; 2.74 | 5.05; 5.27; 5.25 | 19; 18; 22 | 2.3; 2.7; 2.4 | 25; 16; 25 | 0; **8**; 0 |
| `--replay-rate max` | `122a60f` | 5.27; 5.48; 5.43 | 45; 49; 49 | 78; 78; 80 | 17.1; 19.2; 17.3 | 74; 76; 80 | 0; 0; 0 |
| | `a23a557` | 5.01; 4.76; 5.25 | 68; 58; 74 | 66; 55; 96 | 10.2; 7.3; 10.4 | 101; 62; 101 | 0; 0; 0 |

The 5x read p99 of `a23a557` is 2.4 ms here and 6.0 ms above, so compare only within one experiment.

### Checker violations

The script that summarized the runs kept only `violation_count`, so the kind and details of the 8 violations are lost. The run had no
injected fault.

On 3395fc9, with four clusters on one disk, 1 of 12 further runs had 22 violations. The 10 that `bench` printed were `WRONG_VALUE`.
In them, only the order of events in `last` and `last_n`
differed, such as `[639, 28642]` where `[28642, 639]` was expected. Bounds reached 134 ms then, which suggests a stall.

The cause was [cluster time under delay](cluster-time.md), which is fixed.

`bench` marked the other 11 runs invalid too, because no version was promoted. The longest acknowledgment of each of the 12 runs was
45, 57, 62, 65, 627, 978, 2,564, 3,039, 4,669, 5,173, 7,324 and 9,880 ms; the cause of the long ones was not isolated.

## The busiest key

`BusiestKeyBenchmark` ran on 463f78e, on 8 CPUs, while three fault drills used the same disk. A timeout ended it before the third run
with empty history. Every measured phase acknowledged all of its 12,000 events a second.

| acknowledgments, ms | day-35 history | empty history | ratios (target 1.25x) |
| --- | --- | --- | --- |
| p50 | 13.0; 4.3; 3.3 | 7.0; 3.1 | 1.87; 1.35 |
| p99 | 37.7; 13.5; 7.3 | 18.3; 8.1 | 2.06; 1.67 |
| p99.9 | 70.7; 20.5; 11.6 | 24.0; 17.8 | 2.95; 1.15 |
| p99 in the first 15 s | 12,677; 6,856; 3,962 | 57; 20 | |

These runs do not show the target ratio. Latency fell from each run to the next, which favors the empty history, as it ran second.
The stall of seconds after the first start is larger than that drift. An emptied node copied history over loopback at 212 and 437 MB/s.
