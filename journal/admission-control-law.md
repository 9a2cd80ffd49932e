# The admission control law

[Operating targets](operating-targets.md) have replaced the law below.

**Problem.** Replay must be invisible to live decisions and use all the slack there is, with no tuning. The first version
had one queue for all background work, normal thread priorities, and one signal, the watermark age. The second had the law
below, and workers at `SCHED_BATCH` with nice 5. With uncapped replays its read p99 was 16 ms, against 5 with no replay.

**Conditions.** Unless noted: 8-core virtual machines (AMD EPYC, Linux 7.3), three nodes on six CPUs and the generator on
the other two, with `kestrel.yaml`. The hosts are shared: one build's read p99 with no replay ranged from 3.1 to 9.0 ms.
Figures outside [the comparison](#policies-compared) are single runs, and other changes to the live path landed between them.

## Where the milliseconds went

The tools were `perf record -e sched:sched_switch -e sched:sched_waking`, which gives each thread's run queue waits and who
ran meanwhile, and a temporary thread that sampled the loop's stack in steps over 1.5 ms.

| cause | evidence | change |
| --- | --- | --- |
| Event loops queued behind **each other**. With workers on every CPU the kernel sees none as idle, and wakes a loop on the waker's CPU. | Waits over 1 ms took 0.225 cores behind another loop and 0.056 behind replay; 0.007 with no replay. | Workers run at `SCHED_IDLE`: 0.091 and 0.039. |
| Each build decoded its partition's log tail on the loop, about 15,000 entries. | 19% of the loop's CPU time. Copying only the references still took 6%, in ZGC's load barrier. | The log's array is append-only, so a worker gets a view in constant time. |
| So did each seal, and compaction appended every entry again. | 11% and 6% of the samples in long steps. | The same view. |
| The loop shared the locks of the page pool and of workspaces with workers. | 9% of the samples in long steps. | Lock-free queues. |
| A read's answer waited for the duty cycle. | | Answers leave first. |
| Checkpoint copies ran on eight threads at a normal share. | 0.36 cores; 0.038 cores of loop waits. | The class `REPLAY_COPY`, at `SCHED_IDLE`. |
| The generator's checker delayed its drivers, 4 ms at a time. | Generator lateness p99 was 3.1 to 3.5 ms, with no replay too. | The checker runs at `SCHED_IDLE`: mostly 1.4 to 2.5 ms. |
| The generator's heap grew. | Stalls of 100 to 370 ms, each just before a collection at a new peak size. | It commits its heap before the run. |

Read p99 in ms, on two machines: 16.1 and 16.0 at the start; 14.4 and 13.7 with `SCHED_IDLE` for workers and checker; 7.0 and
12.7 with the tail decoded by workers; 8.6 (while traced) and 11.3 with answers first. The noise hides the smaller steps.

Wrong guesses:

- **Disk stalls.** Acknowledgments sometimes took 300 to 600 ms. No block request in two traces of 130 s took 100 ms. The loop
  had stalled at allocation sites, and the heap had grown from 1,280 to 1,320 MiB in a like run.
- **Safepoints** did not matter without a CPU overload: four over 10 ms in 200 s on three nodes, the longest 13 ms.
- **A tighter margin.** Settings alternated every 8 s within one run. The median of each 100 ms's slowest read was 4.2 ms with a
  1 ms margin, 4.3 with 0.3 ms and 4.4 with 0.15 ms. It was 2.5 ms with replay stopped, and 3.7 with replay held to 0.3 cores,
  a quarter of its rate. Most of the cost comes with any replay, so throttling cannot buy invisibility.

What is left is on the loop itself. It is busy 58% of the time with no replay and 67% with it: it also updates the
versions that have joined, whose packed rows must move at their first update, and it shares caches with the workers. Index
work is two thirds of its long steps. Cycles of 8 or 24 records gained 0.6 to 1.1 ms of the 3.6 that replay added in that run.

## Thread priority

A C model has three processes in separate sessions on six CPUs, each with a live thread and two workers with 300 µs slices.

| workers | live delay p99, ms | longest slice, ms: idle machine | with 3 busy loops | with 6 |
| --- | --- | --- | --- | --- |
| none | 0.14 | | | |
| `SCHED_BATCH`, nice 5, yield | 2.3 | 6 | | |
| `SCHED_BATCH`, nice 19, yield | 2.2 | 6 | 21 | 58 |
| **`SCHED_IDLE`, yield** | 0.11 | 3 | 56 | 395 |
| the same with a 100 µs time slice | 0.13 | 3 | 72 | 179 |
| that without the yield | 0.12 | 4 | 1,036 | 1,120 |

No nice value helps, because only `SCHED_IDLE` makes the kernel treat the CPU as idle. It was once rejected for the last column:
a worker that is descheduled inside a slice holds up a safepoint, and no unprivileged thread can raise its priority again. So:

- Each idle class has one more thread at a normal share, which tops the class up to its guarantee of 0.1 cores.
- After 20 ms in the run queue, a worker starts no slice until it has yielded for 12 ms without a gap (`IdleCpuGate`).
- A worker that the allowance does not need is suspended, and does not even poll.

Beside six busy loops, 3,792 decisions were not fresh without the gate and 776 with it, against 14 with no replay. In a later pair
of runs with all three measures it was 4,443 against 4,995 with no replay, and one safepoint took over 20 ms. That load saturates
the loops by itself, so its figures vary too much to rank policies. The 100 µs slice gained nothing clear and was left out.

Live threads have a time slice of 1 ms, which lets them pre-empt on waking from Linux 6.12. Each work class has its own
threads, queue and lock, and the loop submits through a lock-free queue.

## The law

Limits on CPU time and on bytes each follow `d ln(limit)/dt = 4 (1 - p²)` a second. The pressure `p` is a delay's excess over
its baseline, in margins, so a limit settles at `p = 1`. From its minimum it reaches two workers in 0.9 s and 4 GB/s in 1.7 s.
While an age or backlog sample is above `p = 3`, the allowance is at its minimum. `AdmissionController` has the
signals and margins. The first five steps were measured in the simulator or on a busy 32-core machine.

| step | what was wrong | result |
| --- | --- | --- |
| The baseline is learned only while background work is negligible. | One that always adapts absorbs replay's own delay. | In virtual time, where replay adds up to 100 ms, its rate stays within 0.18 to 0.36 of full for 120 s. |
| The margin follows the jitter of raw samples, and the baseline is a mean. | With a simulated 40-80 ms round trip the age is a sawtooth from 70 to 200 ms. Jitter taken from the smoothed signal gave a margin so small that the reset fired again and again. | Mean allowance 0.6-0.9 of 2 workers, with falls to 0.05; now never under 1.5 in 20 s. |
| The index backlog is a signal. | That wider margin hid a stalled index: 100 ms later the allowance was still 2. | Under 0.1 within 100 ms, on the same network. |
| Later removed: a ceiling on the event loop's lateness. | Beside six busy loops, the baseline rose to the starved level and replay returned, at about 250,000 events/s. | 20,000 events/s. Decisions not fresh: 1,936 before and 952 after, but other changes came between. |
| Failed: a 0.5 ms loop margin with a 1.5 ms ceiling. | The allowance followed the machine's noise. | Replay fell from 45x to 21x, and read p99 did not improve (15 to 21 ms). The margin stays 1 ms. |
| That ceiling is removed, and slices are charged CPU time. | On busy 2-core machines the loop was over 2.5 ms late with no replay too, and four fifths of a slice's wall time was run queue wait. | Replay had been held at 0.3x to 1.2x there. |
| A baseline only falls while background work runs. | It followed the mean up to its last idle value. A cold start left that at 3 ms, so `slack` behaved like `priority`. | Beside three busy loops: 216 decisions not fresh before, and 4 and 0 after, together with the next two rows. |
| Failed: the loop's run queue wait as a feedback signal, with a margin of 5% of the time and a 200 ms probe of its baseline. | Collector and compiler bursts move that wait between 10% and 35%. | The allowance swung between 0.1 and 2 every few seconds. Replay lost 22% for a 17% lower read tail. |
| That wait sets a proportional ceiling instead, smoothed over 1 s. | | In a steady run it stayed at 10% to 17%, and the allowance at 2 in 27 of 30 samples, under 1.8 in one. |
| The backlog's baseline falls in 0.3 s, its margin is 15 ms, and the cutoff no longer resets the limits. | On real nodes with a 50 ms round trip, replay took 216 to 384 ms to give way; the simulator had shown under 100. | 60 to 73 ms. The lowest mean allowance of a second rose from 0.23 to 1.13. |
| Lateness also has a cutoff, and lowers its limit more slowly, from twice the recent peak of usage. | A few late ticks in a gap between tasks took the limit straight to its minimum. | The lowest mean allowance of a second was 0.84 and 0.64 before, and 0.97 after. |
| The wait for a live write's duplicate lookup counts like the WAL's sync time. | Replay's reads delay lookups, and no signal showed it. | No gain was measurable at 40 MiB/s, in one run each. |

With no live request for 5 s, pressures count a tenth, so that loading history is not throttled by its own delay. A
minority of stalled logs is ignored, since less replay cannot supply a quorum. A stalled *index* is never ignored.

## Policies compared

![Context age, log-level lag, read latency and replay rate under each policy](../docs/images/admission.png)

`bench/admission/run_experiment.py DIR`, then `plot_results.py DIR FILE.png`, which drew the first round. Each scenario had a
machine of its own, and each cell has three alternating runs of 30 s over 6 million events of history. In the shaded 14 s, live
rates triple; or three busy loops run on the nodes' CPUs; or, in a burst, a node is killed and restarted. The slow disk is capped
at 25 MiB/s each way throughout, of which the three WALs need 14. Replays are uncapped, except that `static-rate` has 90x, what
`slack` reaches in a steady run. Times are in ms. No run broke a promise. The build, `4e20dcf`, lacks only the lateness cutoff above.
The workload is `kestrel.yaml` with three replays, on three nodes that share six CPUs of an 8-core virtual machine.

| scenario | policy | age p99.9 | not fresh | read p99 | read p99.9 | ack p99.9 | replay multiple |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steady | no replay | 21, 338, 24 | 0, 0, 0 | 4.6, 5.1, 5.3 | 9, 10, 10 | 27, 502, 32 | 0, 0, 0 |
| steady | none | inf, inf, inf | 8313, 5827, 14293 | 137.1, 126.7, 185.9 | 188, 170, 358 | 296, 172, 355 | 175, 212, 146 |
| steady | static-rate at 90x | 83, 98, 85 | 0, 0, 0 | 12.5, 11.9, 13.7 | 21, 18, 25 | 101, 158, 133 | 90, 89, 89 |
| steady | priority | 67, 61, 94 | 0, 0, 0 | 10.2, 10.4, 16.1 | 16, 15, 24 | 87, 92, 223 | 102, 85, 64 |
| steady | slack | 66, 98, 76 | 0, 0, 0 | 10.5, 12.3, 12.9 | 20, 20, 22 | 93, 1231, 112 | 92, 77, 68 |
| burst | no replay | 24, 605, 34 | 0, 0, 0 | 5.0, 11.3, 6.4 | 9, 25, 11 | 35, 888, 69 | 0, 0, 0 |
| burst | none | inf, inf, inf | 31895, 34853, 18714 | 198.4, 194.6, 128.4 | 283, 299, 172 | 1082, 406, 904 | 172, 155, 207 |
| burst | static-rate at 90x | 115, 102, 114 | 23, 0, 0 | 21.9, 20.8, 20.7 | 35, 33, 28 | 167, 138, 174 | 90, 89, 89 |
| burst | priority | 54, inf, 84 | 0, 590, 0 | 11.4, 35.0, 16.7 | 17, 137, 25 | 83, 773, 137 | 92, 93, 76 |
| burst | slack | inf, 60, 101 | 228, 0, 54 | 26.0, 14.1, 13.2 | 97, 21, 28 | 104, 100, 116 | 73, 91, 93 |
| slow-disk | no replay | 24, 22, 17 | 0, 0, 0 | 3.9, 3.9, 2.6 | 7, 8, 6 | 135, 163, 324 | 0, 0, 0 |
| slow-disk | none | inf, inf, inf | 17817, 29499, 24672 | 132.1, 135.2, 519.9 | 232, 234, 812 | 11280, 19140, 28920 | 22, 18, 16 |
| slow-disk | static-rate at 45x | inf, inf, inf | 4021, 15761, 23209 | 29.1, 119.2, 73.0 | 65, 139, 89 | 13930, inf, inf | 26, 13, 10 |
| slow-disk | priority | inf, inf, inf | 2828, 14109, 3750 | 11.3, 21.1, 54.7 | 26, 48, 75 | 11550, 13640, 6992 | 20, 14, 21 |
| slow-disk | slack | 232, 355, 459 | 0, 0, 0 | 7.6, 6.0, 12.7 | 17, 10, 19 | 2008, 3017, 2451 | 14, 12, 15 |
| busy-neighbor | no replay | 50, 46, 59 | 0, 0, 0 | 6.2, 6.8, 5.0 | 11, 12, 12 | 72, 78, 109 | 0, 0, 0 |
| busy-neighbor | none | inf, inf, inf | 15485, 15925, 10647 | 223.1, 216.8, 191.6 | 306, 307, 323 | 576, 553, 422 | 157, 153, 168 |
| busy-neighbor | static-rate at 90x | 265, inf, inf | 5, 1810, 764 | 20.4, 108.3, 56.6 | 39, 176, 93 | 436, 876, 379 | 90, 86, 88 |
| busy-neighbor | priority | 72, 78, 146 | 0, 0, 0 | 9.2, 10.8, 17.7 | 15, 20, 26 | 89, 120, 206 | 115, 76, 80 |
| busy-neighbor | slack | 71, 75, 84 | 0, 0, 0 | 9.7, 10.2, 10.6 | 15, 17, 19 | 96, 105, 126 | 76, 67, 72 |
| node-failure | no replay | 402, inf, inf | 81, 1931, 247 | 11.8, 111.1, 28.6 | 46, 232, 73 | 467, 1354, 1311 | 0, 0, 0 |
| node-failure | none | inf, inf, inf | 13115, 11599, 15968 | 146.4, 121.5, 235.9 | 243, 322, 344 | 623, 509, 684 | 146, 161, 151 |
| node-failure | static-rate at 90x | 387, 381, inf | 0, 0, 470 | 18.7, 20.7, 25.0 | 28, 28, 108 | 449, 460, 528 | 67, 66, 71 |
| node-failure | priority | inf, inf, 386 | 1397, 3417, 8 | 86.5, 121.5, 15.7 | 391, 236, 29 | 963, 2008, 474 | 71, 60, 67 |
| node-failure | slack | 380, inf, 378 | 8, 1370, 0 | 12.6, 61.6, 9.1 | 25, 176, 18 | 487, 1305, 442 | 55, 45, 106 |

- **The shared queue** (`none`) starves live context while the log looks healthy: the bound is about 400 ms and the log's lag
  about 50. It makes a live batch wait for the replay tasks queued before it, so its lag should grow with history.
- **A static rate** holds only the load that it was tuned for. Beside the neighbor it left 5 to 1,810 decisions not fresh. On the
  slow disk even 15x, the rate of `slack`, left 5,133 and 3,266 (two later runs), since a cap on records does not pace bytes.
- **Priority by itself** gives all of the gain while only CPU time is short. At the same or a higher total replay rate, it has
  a read p99 of 9 to 18 ms beside the neighbor against 20 to 108, with every decision fresh. In a steady load the gain is small.
- **Feedback adds** what a thread priority cannot see. On the slow disk it is the only policy with every decision fresh, and gives up
  a quarter of the replay rate. Only it stops replay when an index stalls. Beside the neighbor it narrows the worst run (age 84
  against 146 ms), giving up a fifth of the rate. In the steady load and the burst it gains nothing measurable.
- **In the node failure** the election sets the tails. Six runs of bursts and failures had thousands or hundreds of late decisions
  while the generator itself was 0.6 to 1.1 s late, so they rank nothing. The later log-level lag is the restarted node catching up,
  and the spike in the replay rate is accounting.

The steady scenario also ran on a machine whose host was busy at times. Read p99 was 10.8, 11.2 and 6.9 ms with no replay; 17.2, 8.7
and 7.6 under `slack`; 19.4, 5.7 and 4.3 under `priority`; 34.0, 4.5 and 4.2 at a static 90x; and 16.9, 5.2 and 4.7 at 45x.

## Before and after

`freshpipe bench --workload bench/workloads/kestrel.yaml --server-cpus 0-5 --history-events 3000000 --warm-up 40s --duration 30s
--replay-rate max`, alternately on one machine. The new build also [folds once](../docs/replay.md#replay), and has a cheaper live path
and the generator changes above.

| | age p99.9 | not fresh | read p99 | read p99.9 | ack p99.9 | replay multiple |
| --- | --- | --- | --- | --- | --- | --- |
| before | 67, 62, 64 | 0, 0, 0 | 15.3, 13.7, 14.6 | 23, 20, 21 | 96, 80, 80 | 77, 63, 89 |
| after | 38, 57, 38 | 0, 47, 0 | 6.3, 7.3, 6.5 | 11, 45, 12 | 54, 118, 51 | 145, 125, 157 |

In the second new run the generator was once 148 ms late.

## Response on real nodes

`bench/admission/measure_response.py URL`, on three machines with two cores for the node, TLS, and a 50 ms round trip between them.
Each trial stalls one node's index for 1.5 s. The fall is timed from before that request to the arrival of the first sample with an
allowance of 0.1 or less. The return is timed from the slack's return to an allowance as high as the earlier usage.

| build | trials | fall, ms | return, s | undisturbed allowance: mean; lowest second | result |
| --- | --- | --- | --- | --- | --- |
| 3 s backlog baseline | 6 | 216 to 384 | 0.5 to 0.6 | 1.41; 0.23 | missed both |
| 0.3 s | 6 | 60 to 73 | 0.3 to 0.6 | 1.91; 1.13 | met |
| with the lookup signal | 10 | 55 to 74, but 111 in the first | 0.3 to 0.7 | 1.82; 0.84 | missed both |
| the script first loads the fault route | 10 | 54 to 88 | 0.4 to 0.7 | 1.67; 0.64 | dips |
| **with the lateness cutoff** | 10 | 36 to 79 | 0.5 to 0.6 | 1.72; 0.97 | met |

A second's allowance must stay above half of the mean. In the last run replay used 0.41 cores a node and reached 56x, and at most
0.04 cores from 0.1 s into a stall. That is one passing run, with little room on the dips.

## Open

- Read p99 with uncapped replays is 6 to 13 ms against a target of 5, and 3 to 5 with no replay on a quiet host.
- On the slow disk, acknowledgment p99.9 is 2 to 3 s against 0.1 to 0.3 with no replay. Each class has its own minimum of 4 MB/s,
  which on three nodes exceeds what that disk has left; whether that is the cause was not checked.
- The generator still stalls in some runs, for up to 1.1 s. Its checker's idle priority is a suspect that was not tested.
- An idle worker could hold locks of the lookup cache and the file store, which [was fixed later](bugs/consensus-and-membership/idle-worker-blocks-live-writes.md).
- A node that serves files to a peer has no permit for it, and runs at a normal share.
