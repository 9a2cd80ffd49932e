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
That fits [the clock check](bug-clock-check-delays-decisions.md), for which a read waits for a second saturated loop. Removing that check would bring back a wrong answer.
Cheaper ticks were not tried.

**Test.** Only the drill, since the result depends on the machine's speed. `StallingNodesTest` is the expected failure for the clock check's delay.
