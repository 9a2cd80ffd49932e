# Operating targets

## Problem

The [first control law](admission-control-law.md) held the *mean* of each delay within a margin of its baseline. On two-core machines
replay doubles the tails and barely moves the means, so the margins never bound, and [a fixed 82% ceiling](cpu-headroom.md) decided alone.

**Method.** Four 2-core virtual machines with TLS and day-35 rows at 4% density, three generator machines, and three uncapped
replays. Settings alternate every 10 s within a run, five to seven rounds each. A cell has the 93rd and 99th percentiles of the slowest
request in a generator's 100 ms, which for decisions are about p99.9 and p99.99. Times are in ms. "Stopped" still updates the rows that
the replays have built. Each table is one run on another build, so compare only within one. No run had a violation.

## Why idle-priority work hurts

| setting | replay cores | steal | loop in the run queue | loop lateness p99 | bound | acknowledgment |
| --- | --- | --- | --- | --- | --- | --- |
| stopped | 0 | 0.09 | 0.18 | 6 | 53; 68 | 69; 89 |
| the first law | 0.18 | 0.11 | 0.19 | 10 | 72; 184 | 97; 285 |
| fixed at 0.3 | 0.25 | 0.14 | 0.21 | 12 | 78; 107 | 105; 152 |
| the same, sleeping after each slice | 0.22 | 0.15 | 0.23 | 14 | 83; 257 | 115; 339 |
| unlimited | 0.40 | 0.24 | 0.23 | 19 | 140; 479 | 226; 669 |

- **The tails follow steal time,** which rises with the guest's own load. The loop's wait inside the guest hardly changes. The host's side
  cannot be traced from the guest, so sibling hyperthreads are not excluded.
- **Wrong guess: the cgroup.** `SCHED_IDLE` holds only within the node's cgroup, so replay could delay the network tunnel. In a
  scheduler trace of each setting, the tunnel's main thread waited 0.17, 0.13 and 0.16 of the time, and kernel workers 0.70 to 0.76.
- **Wrong guess: slice length.** Sleeping after each slice gained nothing at an equal rate.
- **Safepoints** were not the cause: the next run had one over 30 ms on four nodes.
- The second figures of this run come from stalls of 100 to 300 ms, often at allocations. They were nearly gone once log entries were
  packed, so they were probably page faults of a growing heap.

The first law was no better than a fixed rate: each added about 100 ms of bound for a core.

## The law

Each delay has a target. A sample's pressure is `(delay / target)⁴`, at most 16, and `d ln(limit)/dt = 4 (1 - pressure)` a second. A few
late ticks thus halve the limit, and replay gives way during a collection or a burst of steal time, which is when it does its harm.

| setting | replay cores | bound | acknowledgment |
| --- | --- | --- | --- |
| stopped | 0 | 45; 58 | 55; 72 |
| fixed at 0.3 | 0.27 | 63; 80 | 73; 99 |
| a ceiling of 85% alone | 0.27 | 62; 81 | 72; 108 |
| the same, with the load sampled every 40 ms instead of 200 | 0.28 | 64; 97 | 84; 123 |
| the targets alone | 0.34 | 79; 189 | 102; 292 |
| **the targets and a ceiling of 90%** | 0.32 | 58; 73 | 71; 106 |

## Ablations

| change from the targets and 90% | replay cores | bound | acknowledgment |
| --- | --- | --- | --- |
| replay stopped | 0 | 44; 61 | 57; 88 |
| none | 0.42 | 59; 70 | 76; 92 |
| **85%** | 0.42 | 55; 69 | 67; 85 |
| no age and backlog targets | 0.46 | 62; 101 | 77; 157 |
| no read delay target | 0.45 | 66; 141 | 82; 233 |
| a read delay target of 1.8 ms | 0.40 | 61; 85 | 76; 121 |
| 0.4 ms of sleep after each slice | 0.34 | 57; 75 | 74; 95 |
| with `IdleCpuGate` | 0.39 | 66; 105 | 84; 125 |

| change from the targets and 85% | replay cores | bound | acknowledgment |
| --- | --- | --- | --- |
| replay stopped | 0 | 43; 53 | 54; 75 |
| **none** | 0.41 | 57; 71 | 71; 93 |
| 77% | 0.35 | 56; 75 | 69; 98 |
| a gain of 1.3 instead of 4 | 0.42 | 61; 80 | 76; 103 |
| 1.5 ms of sleep after each sealing slice | 0.45 | 55; 69 | 69; 92 |

Over that whole last run, context age p99.9 was 67 ms and acknowledgment p99.9 87 ms, with 15 of 842,467 decisions late. Replay costs
1.3 times the tails, not 1.25, and a lower ceiling does not close the gap. Slower sealing is within the noise, and would cap ingestion.

The law replaced the run queue ceiling, both cutoffs, the jitter margins, the usage peak and each signal's smoothing. The disk target and the
exponent were not ablated.

## `IdleCpuGate`

It kept an idle-priority worker from starting slices on busy CPUs, where it could hold up a safepoint, by spinning for 12 ms after any delay.
That took 0.03 to 0.06 core on two-core machines. The ceiling now suspends those workers. With three nodes on six CPUs of one machine,
and six busy loops for 4 s of every 10, no safepoint took 20 ms with or without it. It is deleted, at a cost that is within this run's noise:

| setting | replay cores | bound | acknowledgment |
| --- | --- | --- | --- |
| stopped | 0 | 61; 122 | 77; 159 |
| with the gate | 0.38 | 76; 113 | 108; 220 |
| **without** | 0.43 | 82; 133 | 117; 226 |

## What the tests found

- **The ceiling oscillated.** The load is a few hundred milliseconds old, but background usage is current, so their difference feeds back.
  With 0.1 s of smoothing, 5% of requests under a simulated quota waited over 10 ms; with 0.3 s, none. The first two tables of this law had 0.1 s.
- A quota that only the delays show, like a hypervisor's, still delays 5% of simulated requests: feedback needs some delay to act on.

## Response limits

The law first landed with looser test limits: 5 s instead of 2 to return after a lasting network delay, 6 s instead of 3 after lasting
lateness, and 200 ms instead of 100 for a stall on a 120 ms network, among others. `measure_response.py` showed falls of 71 to 277 ms and
returns of up to 2.2 s. The limits are restored, and these changes meet them. They were measured on real nodes only together.

| cause | change |
| --- | --- |
| A stall raises the baselines, whose fourth power takes about 15 s to decay, so the next stall is detected late. | A cutoff at a fixed backlog of 50 ms. |
| On a slow network, 100 ms more is under twice the target. | A cutoff at 60 ms above the age's target. |
| The baseline froze once replay resumed, before it had converged, so the limit grew slowly and settled low. | It rises with a time constant of 0.3 s instead of 1 s, and at once after a lasting step. |
| Eight late ticks took the limit to its minimum. | After 27 ms at the maximum pressure, a cutoff replaces the decrease. With 30 ms, the next second's mean rate was 0.699, against a limit of 0.7. |

A synthetic two-core model had ages of 12 to 30 ms, bursts to 60 ms and exponential lateness. Replay cores before and after, by rising
noise: 0.439 and 0.439; 0.401 and 0.401; 0.224 and 0.225; 0.119 and 0.135. Real two-core machines were not measured again.

Three tests still differ from the first law's, because they encode its operating point:

- **Cold start.** With 4 ms of lateness at the full rate, the 3 ms target gives a rate of 0.75, where the 1 ms margin gave 0.25. One test has
  that workload and expects 0.7 to 0.8. Another has 10 ms and the original 0.2 to 0.4.
- **Headroom** expects the 85% ceiling, with the same tolerance.
- **Oversubscription** is driven by CPU load, since the run queue signal is deleted. Its times and its guarantee are unchanged.

`measure_response.py`, with three nodes on six CPUs and the generator on four. Other processes shared those CPUs, at a load of 8 to 43 on 32 cores.

| run, of 10 stalls | fall, ms | return, s | undisturbed allowance: mean; lowest second | result |
| --- | --- | --- | --- | --- |
| 1 | 21 to 87 | 0.4 to 1.1 | 0.363; 0.179 | dips |
| 2 | 13 to 97 | 0.1 to 1.1 | 0.190; 0.087 | dips |
| 3, which began at a load of 8 | 69 to 80 | 0.5 to 0.7 | 0.688; 0.492 | met |

## Open

- **The allowance dips** below half of its mean in `measure_response.py` on a busy machine. The share of the other processes' load in that was not measured.
- For about 15 s after a long stall, the age and backlog targets are too high. The backlog cutoff, the read delay and the ceiling still act.
- At 160,000 events/s on three nodes, the loop's own work exceeded the read delay target, and replay stayed at its minimum beside idle CPUs. A
  baseline that falls more slowly may help. Two attempts to measure that were void, since the generator was seconds late.
- Quotas were tested only in the simulator.
