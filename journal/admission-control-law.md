# The admission control law

**Problem.** Replay must be invisible to live decisions and use all the slack there is, with no tuning. The first
version had one queue and one lock for all background work, normal thread priorities, and one signal: it halved a worker
allowance when the watermark age was 40 ms over a baseline. Its three comparison policies behaved alike. That signal
cannot defend a 5 ms read target, and its baseline drifted up under replay's own delay.

**Conditions.** Every figure is from a 32-core virtual machine (Linux 7.3) that ran other builds and clusters at the same
time, at a load average of 30 to 140. Three nodes shared six CPUs. Each cell is **one run**, not three alternating ones,
and the machine's load fell during the main experiment, which favors the later variants. Trust only large differences.

## Thread priority

A C model chose the mechanism: three processes in separate sessions on six CPUs, each with a live thread (150 µs of work
after a random sleep) and two background threads with 250 µs slices, for 3 s. Times are in ms.

| background threads | live slice | live delay p99 | with 6 busy loops | longest slice with 6 busy loops |
| --- | --- | --- | --- | --- |
| none | default | 2.1 | 3.6 | |
| none | 100 µs | 0.8 | 2.6 | |
| normal | default | 4.2 | 11.5 | 32 |
| `SCHED_IDLE` | default | 1.8 | 4.4 | **1,873** |
| `SCHED_IDLE`, yield after each slice | 100 µs | 0.8 | 3.5 | 87 |
| `SCHED_BATCH` | 100 µs | 2.1 | 4.1 | 24 |
| `SCHED_BATCH`, yield | default | 0.7 | 5.9 | 7 |
| `SCHED_BATCH`, yield | 100 µs | 0.7 | 4.1 | 8 |
| **`SCHED_BATCH`, nice 5, yield** | 100 µs | 0.4 | 4.0 | 14 |
| `SCHED_BATCH`, nice 10, yield | 100 µs | 0.7 | 3.9 | 7 |

- `SCHED_IDLE` was the first choice, and is wrong. A thread that is descheduled inside a slice holds up a safepoint, or a
  lock of the row allocator, for as long as the last column says. On real nodes it gave a read p99 of 75 ms, against
  34 ms for the chosen form (two runs under very heavy outside load).
- Yielding gains the most by itself (2.1 to 0.7 ms), and it moves descheduling to a point where no lock is held.
- Nice values act only within a session's autogroup, so they do nothing for another node on the machine. Yielding and a
  short live slice do. Nice 10 halved the background throughput beside other jobs (2.6 against 4.3 cores; nice 5: 3.6).
- The nodes use a live slice of 1 ms. At 100 µs, beside busy loops, the model's live thread completed 17% fewer cycles,
  and an event loop cycle is longer than the model's. The change was not measured by itself on nodes.

Each work class has its own threads, queue and lock. So sealing and recovery never run at replay's priority, a blocked
peer read occupies only its own class, and the event loop submits through a lock-free queue. Rows still share the
allocator's lock and a view's workspace lock with the event loop; both are held for a few instructions.

## The law

Two limits, worker time and bytes, each follow `d ln(limit)/dt = 4 (1 - p²)` a second. The pressure `p` is a delay's
excess over its baseline, in margins. The limit settles at `p = 1`, and halves in 22 ms at `p = 3`. From its minimum it
reaches two workers in 0.9 s and 4 GB/s in 1.7 s. One age or backlog sample above `p = 3` resets both limits.
[docs/replay.md](../docs/replay.md) lists the signals and margins. Halving with linear growth has no fixed point, so it
was replaced without a measurement.

| step | what was wrong | result |
| --- | --- | --- |
| The baseline is learned only while background work is negligible. | One that always adapts absorbs replay's own delay. | In virtual time, where replay adds up to 100 ms, its rate stays within 0.18 to 0.36 of full for 120 s. |
| The margin follows the jitter of raw samples, and the baseline is a mean. | With a simulated 40-80 ms round trip the age is a sawtooth from 70 to 200 ms. Jitter taken from the smoothed signal gave a margin so small that the reset fired again and again. | Mean allowance 0.6-0.9 of 2 workers, with falls to 0.05; now never under 1.5 in 20 s. |
| The index backlog is a signal. | That wider margin hid a stalled index: 100 ms later the allowance was still 2. | Under 0.1 within 100 ms, on the same network. |
| The event loop's delay has a ceiling. | Beside six busy loops, the baseline rose to the starved level and replay returned, at about 250,000 events/s. | 20,000 events/s. Decisions not fresh: 1,936 before and 952 after, but other changes came between. |
| Failed: a 0.5 ms loop margin with a 1.5 ms ceiling. | The allowance followed the machine's noise. | Replay fell from 45x to 21x, and read p99 did not improve (15 to 21 ms). Now 1 ms and 2.5 ms. |

With no live request for 5 s, pressures count a tenth, so that loading history is not throttled by its own delay. A
minority of stalled logs is ignored, since less replay cannot supply a quorum. A stalled *index* is never ignored.

## Policies compared

![Context age, log-level lag, read latency and replay rate under each policy](../docs/images/admission.png)

`bench/admission/run_experiment.py DIR`, then `plot_results.py DIR FILE.png`. The load is `kestrel.yaml` over 12 million
events of history, for 14 s. In the shaded 7 s: live rates triple; or a writer syncs 64 MiB at a time on the same disk;
or three busy loops (busy neighbor) or six (cpu overload) run on the nodes' CPUs; or, in a burst, a node is killed and
restarted. `--session-nice -15` gave the nodes, the generator and the busy loops one weight, above the machine's other
jobs. Replays are uncapped, except that `static-rate` has 40x, about what the slowest view reached in earlier steady
runs. Times are in ms, over the whole run, with 25,200 decisions (50,400 with a burst). The variants ran in the
order slack, priority, none, static-rate, no replay, while the load average fell from 69 to 36. No run broke a promise.

| scenario | policy | age p99.9 | not fresh | read p99 | read p99.9 | ack p99.9 | replay multiple |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steady | static-rate at 40x | 34 | 0 | 6 | 10 | 60 | 43 |
| steady | no replay | 60 | 0 | 5 | 11 | 102 | 0 |
| steady | priority | 124 | 11 | 26 | 45 | 138 | 62 |
| steady | none | inf | 400 | 59 | 146 | 174 | 92 |
| steady | slack | 79 | 0 | 14 | 30 | 92 | 65 |
| burst | static-rate at 40x | 51 | 0 | 9 | 15 | 68 | 42 |
| burst | no replay | 184 | 0 | 4 | 11 | 232 | 0 |
| burst | priority | 173 | 28 | 35 | 47 | 274 | 60 |
| burst | none | inf | 1232 | 61 | 84 | 199 | 81 |
| burst | slack | 71 | 0 | 17 | 25 | 91 | 61 |
| slow-disk | static-rate at 40x | 49 | 0 | 6 | 12 | 61 | 41 |
| slow-disk | no replay | 38 | 0 | 4 | 8 | 46 | 0 |
| slow-disk | priority | 67 | 0 | 14 | 22 | 88 | 85 |
| slow-disk | none | inf | 38 | 38 | 51 | 118 | 88 |
| slow-disk | slack | 78 | 0 | 16 | 24 | 98 | 57 |
| busy-neighbor | static-rate at 40x | inf | 39 | 38 | 52 | 519 | 43 |
| busy-neighbor | no replay | 44 | 0 | 8 | 14 | 68 | 0 |
| busy-neighbor | priority | 121 | 13 | 25 | 40 | 204 | 54 |
| busy-neighbor | none | inf | 3789 | 107 | 151 | 388 | 73 |
| busy-neighbor | slack | 109 | 0 | 25 | 37 | 202 | 25 |
| cpu-overload | static-rate at 40x | inf | 5933 | 164 | 207 | 1010 | 38 |
| cpu-overload | no replay | inf | 129 | 45 | 61 | 424 | 0 |
| cpu-overload | priority | inf | 2134 | 100 | 155 | 658 | 45 |
| cpu-overload | none | inf | 11520 | 601 | 702 | 4037 | 73 |
| cpu-overload | slack | inf | 952 | 70 | 96 | 560 | 25 |
| node-failure | static-rate at 40x | 417 | 0 | 21 | 39 | 534 | 38 |
| node-failure | no replay | 415 | 0 | 11 | 21 | 491 | 0 |
| node-failure | priority | 442 | 0 | 17 | 26 | 549 | 116 |
| node-failure | none | inf | 1100 | 91 | 184 | 552 | 118 |
| node-failure | slack | 401 | 0 | 19 | 29 | 505 | 55 |

The spike in the replay rate after the node failure is accounting: progress counts a partition's slowest replica, until
the dead one is left out.

**Replay that starves live context while the log looks healthy** reproduces under `none`, on a smaller scale. At steady
load the index watermark was typically 495 ms old and at worst 1 s, while the log's was 28 ms; under `slack` they were 17
and 15 ms. It reached 2 s beside the busy neighbor. `none` makes a live batch wait for the replay tasks queued before it,
so the lag is the time to fold a few partitions, and should grow with history; 30 s was not reached with this small one.
It models the shared queue: the slices still run on workers, so that their disk reads do not stall the log too.

**Each mechanism by itself.** Three consecutive steady runs with uncapped replays, at a load average of 36 to 41:

| | age p99.9 | not fresh | read p99 | read p99.9 | ack p99.9 | replay multiple | million events/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| own threads (`static-rate` with no cap) | 163 | 16 | 32 | 46 | 188 | 78 | 3.2 |
| and priority | 85 | 0 | 20 | 30 | 118 | 70 | 2.8 |
| and slack feedback | 47 | 0 | 12 | 19 | 67 | 68 | 2.8 |

- Leaving the shared queue removes the lag. Priority then cuts the tails by a third to a half, for 14% of the throughput.
- Feedback cuts them by about 40% more, at no cost in steady throughput. It left no decision stale or late in five of the
  six scenarios, where priority alone had 11 to 28 in three of them. Beside a busy neighbor it gives up 80% of priority's
  replay rate. Only feedback stops replay when the index stalls.
- A static 40x has better tails than `slack` when nothing competes for the CPUs, at a third of the throughput (0.9 against
  2.6 million events/s), and on a quieter machine. Beside the neighbor it had 39 late decisions against 0, and in the
  overload 5,933 against 952.
- Feedback gained nothing with the slow disk, and cost a third of the replay rate. That writer was too weak for this
  disk: with no replay it raised the age only to about 30 ms. The byte limit is therefore shown only in virtual time.
- In the node failure, the election sets the tails under every policy but `none`.

**Index commits of 3 s on one real node.** Its allowance was at the minimum at the first sample, after 0.19 s, and 0 at
1.1 s. Its replay time then stood still, and another node kept its full allowance. It was back at 2 workers 1.5 s after
the fault ended.

**History repair.** An emptied node under live load and replays copied 1,049 MiB in 9 s, and served after 11 s. That is
115 MiB/s, and about 210 at the peak, against 18 MiB/s in a run at a far higher load when fetches shared the workers.

## Open

- Replay is not invisible: read p99 is 12 to 14 ms against a target of 5, and 4.9 with no replay. The cause is not
  separated. Candidates are collector and compiler threads, which no permit covers, the live updates of versions that have
  joined, memory bandwidth, and the machine's other jobs. Measure on idle machines first.
- In the CPU overload, replay is at its minimum, yet 952 decisions were late against 129 with no replay. The same
  candidates apply.
- Repair misses half the disk's write speed here, where `dd` with one final sync wrote 1.6 GB/s. A fetch reads 1 MiB, syncs
  it and only then asks for the next, on four threads. Which limit binds was not measured.
- A node that serves history to a peer has no permit for it; only the receiver is paced.
- Under real noise the allowance is not smooth. It dips for some tenths of a second every few seconds.
