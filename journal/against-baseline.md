# Against the baseline

The tag `baseline` (`122a60f`) and commit `5475b68` ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC
virtual machine. Each ran its own load generator on the same `kestrel.yaml`: 3 nodes on 6 cores, 3 million events of history,
9,000 events and 1,800 decisions a second, and three replays.

```sh
B="./freshpipe bench --workload bench/workloads/kestrel.yaml --warm-up 25s --duration 15s --json"
taskset -c 0-9   $B --server-cpus 0-5   --base-port 30000 --replay-rate max &
taskset -c 10-19 $B --server-cpus 10-15 --base-port 30200 --replay-rate 5 &
taskset -c 20-29 $B --server-cpus 20-25 --base-port 30400 --load-factor 2 &
wait
```

- A commit's three scenarios ran at the same time, on separate CPUs and one disk, so both sides' latencies include some interference.
- The generators differ. The newer one runs its checkers at the idle priority, commits its heap first, and ramps a doubled load up
  during the warm-up. These runs do not separate that part of the latency gain from the nodes' part.
- The host was contended during the baseline's first run: 10.8 s of vCPU wait, against 0.7 s in its other runs and 1.6 to 2.3 s
  in those of `5475b68`.

The tables have every run, in order. All 18 had 0 violations and 0 refused writes. Latencies are in ms.

## Unthrottled replays

| figure | baseline | `5475b68` | target |
| --- | --- | --- | --- |
| replay multiple | 59.4; 71.2; 69.1 | 138.9; 127.4; 118.1 | 100 |
| context age p99.9 | 76; 68; 68 | 21; 24; 28 | 100 |
| send-to-visible p99.9 | 74; 76; 80 | 30; 39; 43 | |
| read p99 | 17.3; 15.0; 16.5 | 3.7; 4.1; 4.2 | 5 |
| read p99.9 | 24.8; 25.3; 25.2 | 6.6; 6.5; 7.5 | 20 |
| acknowledgment p99.9 | 68; 68; 72 | 27; 33; 42 | 100 |
| not fresh, of 27,000 decisions | 0; 0; 0 | 0; 0; 0 | 0 |
| server cores | 5.54; 5.71; 5.65 | 5.71; 5.77; 5.53 | |
| peak RSS of a node, MiB | 3,579; 3,536; 3,538 | 2,166; 2,175; 2,187 | |
| loading the history, s | 47.3; 28.0; 28.3 | 21.4; 21.8; 24.0 | |
| history, bytes a record | 34.7; 33.5; 33.5 | 27.8; 27.9; 27.8 | 32 |

By the medians, replay is 1.8 times as fast on the same cores, and read p99 is a quarter of the baseline's. These 15 s runs meet every
target in the table. On 8-core machines, where the generator has two CPUs, read p99 was [above 5 ms](admission-control-law.md).

## 5x replays

| figure | baseline | `5475b68` |
| --- | --- | --- |
| replay multiple | 5.12; 5.17; 5.17 | 5.17; 5.24; 5.29 |
| context age p99.9 | 21; 34; 37 | 16; 19; 17 |
| send-to-visible p99.9 | 19; 52; 50 | 20; 26; 24 |
| read p99 | 4.1; 4.1; 4.7 | 1.8; 1.8; 1.9 |
| read p99.9 | 6.7; 6.7; 8.5 | 4.0; 4.5; 4.4 |
| acknowledgment p99.9 | 21; 52; 56 | 21; 26; 24 |
| not fresh, of 27,000 decisions | 0; 0; 0 | 0; 0; 0 |
| server cores | 3.01; 2.96; 2.99 | 2.75; 2.96; 2.91 |
| peak RSS of a node, MiB | 3,441; 3,441; 3,447 | 2,105; 2,099; 2,097 |
| loading the history, s | 46.7; 32.0; 29.7 | 21.5; 21.8; 23.4 |
| history, bytes a record | 34.5; 34.0; 34.5 | 27.9; 27.9; 27.6 |

Read p99 is less than half of the baseline's. The ranges of send-to-visible, acknowledgment latency and server CPU overlap, so these
runs show no gain in them.

## Twice the live load, with 5x replays

| figure | baseline | `5475b68` |
| --- | --- | --- |
| replay multiple | 4.94; 5.02; 5.15 | 4.92; 4.87; 4.87 |
| context age p99.9 | 88; 61; 87 | 33; 33; 25 |
| send-to-visible p99.9 | 122; 74; 96 | 48; 47; 31 |
| read p99 | 14.1; 11.7; 12.2 | 3.9; 4.0; 4.2 |
| read p99.9 | 23.0; 20.2; 27.9 | 7.5; 8.7; 32.4 |
| acknowledgment p99.9 | 114; 70; 89 | 43; 43; 28 |
| not fresh, of 54,000 decisions | 0; 0; 0 | 0; 0; 17 |
| server cores | 4.30; 4.11; 4.05 | 3.44; 3.50; 3.50 |
| peak RSS of a node, MiB | 3,606; 3,574; 3,576 | 2,209; 2,208; 2,206 |
| loading the history, s | 48.4; 28.3; 31.8 | 23.0; 22.1; 23.6 |
| history, bytes a record | 35.1; 34.5; 34.2 | 27.7; 27.5; 27.4 |

Read p99 fell to a third, and server CPU by 15%. **Two results are worse than the baseline's.** The replays ran 2 to 3% below 5x in
every run. The third run had 17 decisions that were not fresh, and a read p99.9 of 32 ms. Its generator was at most 8 ms late; the
cause was not recorded.

## Earlier result

Commit `a3c9058` ran the first two scenarios against the same baseline, two at a time and with a 15 s warm-up. Unthrottled, it
replayed at 113 to 133x against 80 to 84x, and missed two targets: read p99 was 8.6 to 11.0 ms (baseline 11.4 to 12.3), and history
took 33 bytes a record. With 5x replays it used 2.1 to 2.4 cores against 2.7 to 2.8, so that gain of a fifth did not repeat above.
The baseline is slower in the newer experiment, so compare only within one.

`wide.yaml` was in neither experiment.

## The headline runs

The three-node table of [0.1.0](first-release-figures.md) is d888b16 alone, on one 8-core machine: 5x, uncapped and TLS in turn, three times, and then twice the load
once. No run was discarded. The generator was at most 5.9 ms late at p99.9. One run of 03e30e5 with ten times the keys and history followed on that machine:
it took 245 s to load 30 million events, 4.8 server cores and 4,095 MiB a node, and its read p99 of 12.6 ms was not profiled.

## Release 0.3.0

a308f9f8 alternated with the baseline, with three scenarios side by side as above. Factors 1 and 4 had 600,000 events of history and ran for 20 s; the uncapped replays had 2 million and 15 s.
Steal time was 241, 19 and 24 s for the baseline, and 67, 29 and 17 s for 0.3.0. No run had a violation or a refused write.

| scenario | build | not fresh | context age p50 | p99.9 | read p99 | ack p50 | cores | replay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| factor 1 | baseline | 51; 0; 0 | 29; 7; 7 | infinite; 47; 50 | 33; 5.6; 5.8 | 41; 7.7; 8.1 | 3.65; 3.33; 3.30 | 4.7; 5.0; 5.2 |
| | 0.3.0 | 0 | 19; 21; 19 | 61; 61; 56 | 3.8; 4.5; 3.6 | 16; 17; 15 | 2.52; 2.63; 2.53 | 5.5; 5.9; 5.7 |
| factor 4 | baseline | 23%; 4.5%; 1.6% | 68; 21; 22 | infinite | infinite; 87; 61 | 97; 28; 29 | 4.11; 5.06; 5.12 | 0.8; 4.3; 4.2 |
| | 0.3.0 | 0 | 22; 25; 23 | 92; 74; 85 | 9.1; 8.7; 9.2 | 25; 30; 25 | 4.36; 4.50; 4.46 | 5.2; 5.1; 5.3 |
| uncapped | baseline | 0 | 22; 19; 21 | 86; 78; 75 | 21; 16; 17 | 26; 23; 24 | 5.01; 5.27; 5.38 | 37; 50; 55 |
| | 0.3.0 | 0 | 20; 22; 20 | 62; 69; 63 | 4.7; 5.7; 5.0 | 16; 19; 16 | 4.39; 4.39; 4.64 | 74; 64; 71 |

0.3.0 holds factor 4, which the baseline does not, and takes 24% less CPU time at factor 1. **At factor 1, its context age and its median acknowledgment are worse,** because of
the [sum of clocks](sum-of-clocks.md) and [append rounds](append-rounds.md).
