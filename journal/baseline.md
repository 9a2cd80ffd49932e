# Baseline

The tag `baseline` is commit `122a60fe0163a4b76693793f12c9270b85c46917`: the first version that did the
whole job, before any tuning.

One run each of `freshpipe bench --workload bench/workloads/kestrel.yaml --duration 30s`, with three 5x
replays, 2 cores a node and 1 million events of history a node. All nodes shared one disk on a 32-core
AMD EPYC virtual machine that other builds and tests also used (load average 12-35).

| figure | 3 nodes | 9 nodes | 3 nodes, a leader killed for 5 s |
| --- | --- | --- | --- |
| context age p99.9; worst 10 s, ms | 46; 49 | 67; 73 | 388; 415 |
| send-to-visible p99.9, ms | 76 | 95 | 451 |
| read p99; p99.9, ms | 7.6; 13.7 | 19.8; 29.0 | 19.2; 36.5 |
| acknowledgment p99.9; longest gap, ms | 55; 81 | 86; 79 | 428; 442 |
| decisions; not fresh | 54,000; 0 | 162,000; 0 | 54,000; 3 (answered after 50 ms) |
| replay multiple | 5.2 | 5.0 | 3.1 |
| server cores | 3.5 | 9.5 | 3.9 |
| peak RSS of a node, MiB | 3,433 | 3,448 | 3,399 |
| history, bytes a record | 35.3 | 36.0 | 33.9 |
| loading the history, s | 34 | 111 | 38 |
| restart to ready, s | | | 11 |
| violations | 0 | 0 | 0 |

An unthrottled replay of `card-only.yaml` reached 1.8 million events/s, a few commits later and on an 8-core
machine. Folding cost 470-1,050 ns an event against a target of 150, and the event loop used half a core at
the nominal load.
