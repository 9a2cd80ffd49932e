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
Each bug's file has the costs that this load does not show.

## With ordered decisions, exact sums and larger recent ids

9ba58001 and 9223b4bd ran in the same way, and each run ended with factor 10 on 21 cores (`--server-cpus 0-20`). 9223b4bd lacks a few later repairs of erasures, restores and the clients.

| load | commit | context age p99.9, ms | read p99, ms | ack p99, ms | cores, all nodes | replay |
| --- | --- | --- | --- | --- | --- | --- |
| factor 1 | 9ba58001 | 60; 53; 49 | 4.1; 3.5; 3.5 | 37; 30; 30 | 2.52; 2.30; 2.31 | 5.5; 5.6; 5.8 |
| | 9223b4bd | 48; 60; 76 | 3.6; 3.6; 3.7 | 30; 33; 34 | 2.30; 2.35; 2.41 | 5.8; 5.8; 5.6 |
| factor 4 | 9ba58001 | 95; 72; 62 | 8.7; 7.1; 6.1 | 62; 49; 47 | 4.36; 4.14; 4.16 | 5.3; 5.2; 5.2 |
| | 9223b4bd | 72; 68; 71 | 6.3; 6.3; 6.5 | 47; 49; 51 | 4.06; 4.23; 4.27 | 5.2; 5.2; 5.2 |
| factor 1, `--decide` | 9ba58001 | 61; 52; 39 | 18; 16; 14 | 31; 27; 26 | 2.82; 2.62; 2.51 | 5.7; 5.9; 5.6 |
| | 9223b4bd | 26; 40; 54 | 13; 16; 20 | 24; 27; 31 | 2.67; 2.72; 2.68 | 5.9; 5.7; 5.7 |
| factor 10 | 9ba58001 | 41; 50; 38 | 3.7; 3.6; 3.6 | 38; 39; 37 | 9.46; 9.20; 8.98 | 5.0; 5.0; 5.3 |
| | 9223b4bd | 40; 97; 40 | 3.9; 3.8; 3.8 | 39; 43; 40 | 9.34; 10.14; 9.68 | 5.0; 5.1; 5.3 |

No run had a violation or a decision that was not fresh. At factor 10, the median CPU time is 5% higher, and above the release's range; so are the read and acknowledgment p99.
With `--decide`, 8, 29 and 6 answers in 35,811 decisions [lost their position](bugs/clients-and-sessions/position-below-concurrent-result.md), against none in the release.

## With the restored topics, the erased ids' times and the Kafka epoch's round trip

9ba58001 and c5cdf754 ran in the same way. Four loads ran side by side, each with two CPUs for its generator. c5cdf754 lacks later repairs of files, erasures, splits and polls.
The machine waited 70 CPU-seconds for its host in the third run of c5cdf754, and 18 in the first of 9ba58001; the other runs waited under 3.

| load | commit | context age p99.9, ms | read p99, ms | ack p99, ms | cores, all nodes | replay |
| --- | --- | --- | --- | --- | --- | --- |
| factor 1 | 9ba58001 | 56; 57; 52 | 4.6; 3.6; 4.1 | 35; 32; 33 | 2.47; 2.35; 2.36 | 5.4; 5.5; 6.1 |
| | c5cdf754 | 51; 50; 70 | 3.8; 3.9; 7.3 | 35; 31; 55 | 2.42; 2.24; 2.85 | 5.3; 5.6; 5.6 |
| factor 1, `--decide` | 9ba58001 | 45; 43; 46 | 16; 17; 13 | 30; 30; 27 | 2.90; 2.68; 2.66 | 5.6; 5.5; 5.6 |
| | c5cdf754 | 42; 26; 124 | 17; 13; 31 | 29; 24; 48 | 2.76; 2.54; 3.20 | 5.9; 5.3; 5.5 |
| factor 1, `--interface kafka` | 9ba58001 | 63; 58; 47 | 12; 6.8; 4.7 | 64; 60; 53 | 2.94; 2.88; 2.82 | 5.3; 5.4; 5.8 |
| | c5cdf754 | 52; 50; 77 | 5.8; 5.1; 16 | 61; 57; 101 | 2.92; 2.85; 3.35 | 5.5; 5.9; 5.8 |
| factor 10 | 9ba58001 | 40; 41; 38 | 3.7; 3.9; 3.4 | 39; 39; 40 | 9.18; 9.43; 9.15 | 5.1; 5.1; 5.3 |
| | c5cdf754 | 39; 40; 43 | 3.5; 3.8; 4.0 | 40; 40; 42 | 9.42; 8.99; 10.18 | 5.1; 5.2; 5.1 |

None of these runs had a violation or a decision that was not fresh, and each median of CPU time lies within the release's range.
The fourth load, factor 4, was overloaded in all three runs of the release and two of c5cdf754, probably since two CPUs are too few for its generator.
So factor 4 ran again alone, with six CPUs for the generator, against ceccef6e. No run had a violation.

| commit | context age p99.9, ms | read p99, ms | ack p99, ms | cores, all nodes | replay | not fresh |
| --- | --- | --- | --- | --- | --- | --- |
| 9ba58001 | 160; 78; 54 | 20; 5.3; 4.7 | 101; 44; 40 | 4.53; 3.81; 3.79 | 4.8; 5.2; 5.4 | 0; 0; 0 |
| ceccef6e | 164; 58; 74 | 17; 4.3; 7.5 | 88; 39; 54 | 4.48; 3.75; 4.24 | 4.9; 5.3; 5.2 | 15; 0; 0 |
