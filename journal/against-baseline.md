# Against the baseline

The tag `baseline` (`122a60f`) and commit `a3c9058` ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC
virtual machine. Each ran its own load generator on the same `kestrel.yaml`: 3 nodes on 6 cores, 3 million events of history,
9,000 events and 1,800 decisions a second, and three replays.

```sh
B="./freshpipe bench --workload bench/workloads/kestrel.yaml --warm-up 15s --duration 15s --json"
taskset -c 0-15  $B --server-cpus 0-5   --base-port 30000 --replay-rate max &
taskset -c 16-31 $B --server-cpus 16-21 --base-port 30200 --replay-rate 5
```

A commit's two scenarios ran at the same time, on separate CPUs and one disk, so both sides' latencies include some interference.

The baseline's first run has no figures. The experiment's 100 s timeout ended it while it was reading back the keys, after the
measured window. The host was contended then: 8 s of vCPU wait, against under 1 s in the other runs. Every other run had 0 violations,
0 refused writes, 135,000 acknowledged events, and 0 of 27,000 decisions not fresh. Latencies are in ms.

## Unthrottled replays

| figure | baseline, runs 2 and 3 | `a3c9058` | target |
| --- | --- | --- | --- |
| replay multiple | 80.4; 83.7 | 113.4; 129.2; 132.9 | 100 |
| replay, million events/s | 2.42; 2.54 | 3.54; 4.05; 4.15 | |
| context age p99.9 | 61; 59 | 55; 46; 46 | 100 |
| worst 10 s window | 63; 61 | 57; 48; 48 | 250 |
| worst partition | 68; 68 | 70; 57; 52 | |
| send-to-visible p99.9 | 80; 65 | 73; 51; 69 | |
| read p99 | 11.4; 12.3 | 11.0; 9.3; 8.6 | 5: missed |
| read p99.9 | 17.8; 18.0 | 17.1; 16.5; 14.3 | 20 |
| acknowledgment p99.9 | 69; 59 | 64; 51; 66 | 100 |
| server cores | 5.75; 5.73 | 5.77; 5.72; 5.71 | |
| peak RSS of a node, MiB | 3,557; 3,571 | 2,217; 2,179; 2,349 | |
| loading the history, s | 29.2; 27.2 | 18.2; 19.6; 16.6 | |
| history, bytes a record | 33.6; 33.7 | 33.1; 32.8; 33.3 | 32: missed |

The replay multiple is 1.6 times the baseline's, on the same cores. The target of 100x requires the latency targets to hold too,
and read p99 does not.

## 5x replays

| figure | baseline, runs 2 and 3 | `a3c9058` |
| --- | --- | --- |
| replay multiple | 5.27; 5.16 | 5.23; 5.06; 5.01 |
| context age p99.9 | 53; 21 | 17; 17; 21 |
| worst 10 s window | 57; 22 | 17; 17; 25 |
| worst partition | 69; 24 | 18; 19; 31 |
| send-to-visible p99.9 | 65; 22 | 22; 22; 32 |
| read p99 | 3.9; 3.8 | 2.8; 3.2; 3.0 |
| read p99.9 | 6.8; 5.6 | 4.4; 4.8; 4.7 |
| acknowledgment p99.9 | 66; 22 | 21; 21; 32 |
| server cores | 2.83; 2.73 | 2.36; 2.20; 2.14 |
| peak RSS of a node, MiB | 3,448; 3,394 | 2,230; 2,261; 2,293 |
| loading the history, s | 28.0; 25.2 | 22.1; 16.1; 16.9 |

Server CPU and read p99 fell by about a fifth, and memory by a third. The ranges of context age and acknowledgment latency
overlap, so these runs show no gain in them.

Higher load factors and `wide.yaml` were not part of this experiment.
