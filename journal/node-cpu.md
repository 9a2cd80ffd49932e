# Where a node's CPU time goes

**The target of half of 0.2.0's CPU time is missed, and so are factor 5 and HTTP's 1.3x.** Nothing below was kept.

These are thousandths of a core for one node of 5423d32d at factor 1, from one run on a Xeon whose nodes take 0.62 core.

| threads | time | largest parts |
| --- | --- | --- |
| event loop | 297 | sockets and Netty 75; reads 69; folds 33; writes 29; Raft 38; housekeeping, replays and reports 25 |
| replay and its copies | 91 | the log's tail and its merge 44, which a real history would make negligible |
| JIT compilers | 81 | about 440 C2 compilations in 20 s, of which an eighth are repeats |
| sealing | 49 | seals 31; followers' ids 8; deleting bases 5 |
| WAL | 31 | kernel 19 |
| control loop | 27 | 235 wake-ups a second |
| collector | 17 | |
| others | 22 | |

The kernel is 99 of the 615, with 3,750 context switches a second. No method has 2%.

| tried, in single runs whose host's speed varied by a fifth | result |
| --- | --- |
| Generational Shenandoah; G1; the serial collector | 0.73; 0.60; 0.61 core, each with a higher read p99 |
| C2 thresholds at a fifth; at six times | C2 took 99; 73, against 65 to 70 |
| Default inlining limits | C2 took 127 |
| Trap limits of 0 | C2 took 45, on the fastest host |
| No loop unrolling, unswitching or peeling, beside an unchanged cluster | C2 fell by 23, and the loop rose by 22 |
| A CPU for each loop, switched every second | 2% of the loop, from 125 fewer migrations a second |

**Huge pages are worth finishing.** `MADV_COLLAPSE` on the heap's own addresses gives ZGC huge pages, which the [earlier attempt](event-loop-scheduler.md) on its file did not.
The reverted commit "Move the heap to huge pages" has the code.
In three side-by-side runs on an idle machine, the nodes took 2.55, 2.52 and 2.38 cores, against 2.62, 2.63 and 2.52. Collapsing a page takes about 1 ms.
A growing heap and a full page cache were not tested.

With all traffic over HTTP, the gateway's thread took 307: parsing and encoding 85, socket calls 55, and the client about 65. The polls of `latest` reads added about 37 to the loop.
