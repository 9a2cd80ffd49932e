# Where the time goes

The main job ran at f00b0329 on **one** 32-core AMD EPYC virtual machine with one disk, the largest size available: three nodes on 21 cores, and the generator on 11, over loopback with no TLS.
So the brief's full rates were reached, but not its 100 machines or its data: 1.2 million cardholders instead of 40, with day-35 rows and 5% of the true history before the last day.
Each column is **one run**, shorter than a headline run's 15 minutes, with 0.3 to 1.2 cores of steal time. No run had a violation or a refused write.

```sh
./freshpipe bench seed --workload bench/workloads/kestrel.yaml --density-percent 5 --output-dir day-35
./freshpipe bench --seeded-history day-35 --data-dir run --server-cpus 0-20 --load-factor 10 --replay-rate max --warm-up 50s --duration 290s
./freshpipe bench --seeded-history day-35 --data-dir run --server-cpus 0-20 --load-factor 20 --replay-rate 5 --warm-up 60s --duration 45s    # and 33.4
```

| | 30% of the rates, uncapped replays | 60%, replays at 5x | 100%, replays at 5x |
| --- | --- | --- | --- |
| Events; decisions a second | 90,000; 18,000 | 180,000; 36,000 | 300,600; 60,120 |
| The run is `valid` | yes | no: two replays stood still | no: the same |
| **Time against the limit** | | | |
| Cores for live work; the limit | 9.6; 2.0 | 11.6; 3.7 | 16.4; 6.1 |
| The card view's replay, with all that the others folded meanwhile; the limit | 261 s; 28 s | not finished | not finished |
| **Replays: seconds until 50%; 90%; all of the slowest node's 60 replicas had finished** | | | |
| Merchants, 1.05 billion records | 10; 37; 41 | 0 records a second | 0 records a second |
| Devices, 1.89 billion | 39; 66; 72 | 0 records a second | 0 records a second |
| Cards, 2.11 billion | 157; 218; 261 | 5.2x live | 4.2x live |
| From the first node's end to the last's | 0 to 6 s | | |
| **Requests, in ms: median; p99** | | | |
| Decision | 1.9; 8.1 | 1.8; 8.1 | 12; 110 |
| Acknowledgment | 21; 53 | 28; 68 | 173; 836 |
| Context age, and its p99.9 | 20; 49; 72 | 18; 49; 76 | 75; infinite; infinite |
| Decisions not fresh, all of them late | 0.003% | 0 | 5.7% |
| **Share of the 21 cores** (first column: until the card view's 90%) | | | |
| Computing | 51% | 44% | 66% |
| Sending and receiving, in the kernel | 4% | 3% | 3% |
| Disk, in the kernel | 2% | 2% | 3% |
| Sleeping and waking threads, and other kernel work | 11% | 7% | 7% |
| Idle with a disk request pending | 4% | 2% | 2% |
| Idle otherwise, or stolen | 28% | 42% | 19% |
| **Cores by thread: running; runnable but waiting for a core** | | | |
| 18 event loops | 6.0; 0.8 | 7.4; 0.6 | 9.8; 4.6 |
| Replay | 4.6; 3.8 | 0.1; 0.1 | 0.2; 0.4 |
| Sealing | 1.0; 0.1 | 1.8; 0.1 | 3.6; 2.5 |
| Connections | 1.2; 0.2 | 1.1; 0.2 | 1.2; 0.9 |
| WAL writers, and their time in `fdatasync` | 0.5; 0.2; 29% | 0.4; 0.1; 21% | 0.5; 0.7; 25% |
| Disk: MB/s read; written; time busy | 294; 146; 64% | 28; 179; 35% | 37; 341; 56% |
| **What replays waited for**, in the status | live latency above its baseline, in 99% of the samples | the card view for its cap, and the others for its heap | the same |
| **Why the last ones were last** | Waiting for others. The card view's last six replicas had 3% of its records, and finished one at a time in 50 s, while newer replays folded 2.5 billion. All 143 late decisions were in one second, untraced. | No decision was late. | Waiting for a core: a loop was runnable without one for 26% of the time. Three of the 45 seconds had half of the late decisions. The generator used 9.2 of its 11 cores, with a lateness p99 of 6 ms. |

## Method

- Threads' running and waiting times are from `/proc/PID/task/*/schedstat`, and their blocking calls from samples of `syscall` beside it, up to 20 a second. Idle time is from `/proc/stat`, and the disk's from `/proc/diskstats`.
- The running time is divided by 20 s of `perf record -e cpu-clock -g` on the nodes. A sample outside the kernel is computing, serialization included. Others are classed by their kernel stack.
- Phases are from `replay_pending_replicas` in each node's `/metrics`, every 2 s. They are those of each view's first replay, which began in the warm-up.
- **The limit for live work** uses earlier measurements of single operations. An event has 2.4 records on 3 replicas at 0.6 µs each. A decision reads 3 keys at 13 µs each, and takes 37 µs to wake, read and reply.
  A sync takes 123 µs, 1,630 times a second. It omits replication and sealing, so it is too low.
- **The limit for replays** is 91, 36 and 35 ns for a card, device and merchant record, each folded once. That is 528 core-seconds for the 11.6 billion records of those 261 s, on the 19 cores that live work at its limit would leave.
  The replays took 1,180 core-seconds. The disk's peak rate was not measured, and the limit would need 2.8 GB/s.

## What stands in the way

Nothing was changed for speed.

1. **Capped replays on day-35 rows run one after another**, since the card view's folds hold the heap. Nine cores were idle meanwhile. 9ba58001 did the same in one run at 60%.
2. **Uncapped replays mostly wait.** Admission gave a node 2.6 workers while 5 cores were idle, and its threads then waited for a core 45% of the time in which they were runnable. So the 9-fold gap is 2.2 times the CPU time, on a quarter of the cores.
3. **Live work is 2.7 to 4.8 times its limit**, mostly in the event loops' own code, whose [profile is flat](node-cpu.md). At the full rates, sealing takes 3.6 cores, twice as much as at 60%.
4. At the full rates, the loops waited for 4.6 cores while 4 were idle. Bursts of sealing or the placement of threads may cause that; neither was traced.
