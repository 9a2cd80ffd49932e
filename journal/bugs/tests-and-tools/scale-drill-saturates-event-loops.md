# The `scale` drill is slower than in c74e9a4, and can fail (open)

**Found by** the `scale` drill, with three nodes of 2,000 replicas each on six cores of a shared machine.

| build | runs that passed | decisions not fresh before any fault, of 27,000 | longest write with slow indexes on all nodes |
| --- | --- | --- | --- |
| c74e9a4 | 2 of 2 | 4; 0 | 1.6; 1.9 s |
| e133929 | 1 of 4 | 8,799; 2,094; 5,196; 4,177 | 8.7; 5.3; 7.9; 2.4 s |

Three runs failed "the status names the index", and one of them also "replay stops on exactly the nodes". No run had a false bound or another violation.

**Cause, in part.** The event loops are saturated on both builds, and about half of their samples are in ticks. With slow indexes, the newer build's loops
stall for over 100 ms again and again, and one run had 1,300 elections. A partition's log can then be older than its index's delay, which the status would report.

**Attempt.** A profile of each build shows no single cause. The newer one has 702 samples in answering reads instead of 377, and 733 in peers' frames instead of 418, of about 4,600.
That fits [the clock check](../clocks-and-sources/clock-check-delays-decisions.md), for which a read waits for a second saturated loop. Removing that check would bring back a wrong answer.
Cheaper ticks were not tried.

**Test.** Only the drill, since the result depends on the machine's speed. `StallingNodesTest` is the expected failure for the clock check's delay.

## With idle replicas

The drill still failed at the nominal load. A profile showed two costs that grow with the partition count:

| cost | share of the loop | change | share after it |
| --- | --- | --- | --- |
| In each tick with an ended task, a replay visited all 2,000 replicas in one step. | 20% | `BuildDispatcher` visits the event's replica, and all of them every 500 ms, 64 in a step. | 6% |
| A write that took 100 ms probed both followers, which slowed all writes further. | 7% | No probe while the leader acknowledges other writes. | 1% |

With these and [the reads' share of the loop](../../read-overload.md), three alternated runs at 2,000 partitions had 0, 1 and 0 of 27,103 decisions not fresh, against 9,545, 4,070 and 5,054.
The changes were not timed separately. The drill then passed three of three runs, side by side on a 32-core machine.

**Open.** The nodes still use five of their six cores. Context age p99.9 is 740 to 820 ms, and replays reach 0.6x. The remaining profile is flat: a record is nearly always an entry of its own.
An idle loop with 2,000 replicas and three empty views took 0.016 core in one sample of 10 s, and the control loop 0.012 to 0.016.
