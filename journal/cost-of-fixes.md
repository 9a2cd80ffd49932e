# What the fixes after 0.3.0 cost

9ba58001 and 901c2268 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine. The three loads ran side by side, each with three nodes on six CPUs of its own.
901c2268 lacks the later fixes to request fields, scans' memory, erasure and files.

```sh
./freshpipe bench --workload bench/workloads/kestrel.yaml --server-cpus 0-5 --load-factor 1 --warm-up 25s --duration 20s --history-events 600000
```

| load | commit | context age p99.9, ms | read p99, ms | ack p99, ms | cores, all nodes | replay |
| --- | --- | --- | --- | --- | --- | --- |
| factor 1 | 9ba58001 | 50; 50; 49 | 3.6; 3.5; 3.6 | 30; 30; 30 | 2.27; 2.38; 2.22 | 5.8; 5.6; 5.3 |
| | 901c2268 | 51; 47; 51 | 3.6; 3.3; 3.7 | 31; 29; 31 | 2.37; 2.24; 2.26 | 5.3; 5.6; 5.9 |
| factor 4 | 9ba58001 | 64; 79; 59 | 5.1; 8.1; 5.6 | 44; 56; 43 | 3.96; 4.26; 4.00 | 5.1; 5.4; 5.2 |
| | 901c2268 | 64; 57; 133 | 5.4; 5.1; 9.4 | 45; 42; 62 | 4.16; 3.98; 4.16 | 5.3; 5.2; 5.4 |
| factor 1, `--decide` | 9ba58001 | 30; 37; 42 | 13; 13; 12 | 25; 26; 24 | 2.41; 2.67; 2.52 | 5.6; 5.8; 5.6 |
| | 901c2268 | 27; 24; 34 | 15; 12; 13 | 26; 23; 24 | 2.61; 2.42; 2.52 | 5.4; 5.9; 5.7 |

No run had a violation or a decision that was not fresh. Each median of CPU time lies within the release's range. One run at factor 4 had a p99.9 of 133 ms, which is untraced.
Factor 10 on 21 cores was not measured. Each bug's file has the costs that this load does not show.
