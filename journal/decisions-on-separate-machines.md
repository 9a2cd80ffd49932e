# Decisions with `write` on separate machines

## The question

On [the paced cluster](paced-cluster.md#decisions-with-write), 29% of decisions with `write` were late. One machine has neither the transit times nor the stalls that cause it.

1. Which waits make up a decision's 51 to 68 ms, and why are a third of the late ones refused?
2. What does each change to that chain gain, on the same twelve two-core machines?
3. Do twelve eight-core machines hold 415,000 events and 83,000 such decisions a second? If not, what gives way?
4. Does the result hold on 100 machines, with promotions and faults?

The method is that of [the paced cluster](paced-cluster.md#method), with `--decide`. A decision is late after 100 ms.

## Where the time went at first

Each column is one run of about a minute, after two minutes of load. The two-core runs shared their machines. No run had a violation or a refused write.

| | 12 of 2 cores, 22f4b34c | the same, 89cbea7c and `--decision-timeout 90ms` | 12 of 8 cores, as the last |
| --- | --- | --- | --- |
| Late, % | 10.5; 21 in a traced run | 27.5 | 22.0 |
| An echo of three nodes without a hedge: over 100 ms, % | 0.02 | 0.15 | 0.11 |
| Of the late ones: shed by the client's limit; by a node, % | 28; 8 | 52; 12 | 74; 0.5 |
| Decision p50; the echo's, ms | 41; 5.9 | 47; 6.1 | 54; 8.6 |
| Mean ms on the leader: queue; append; commit; readable | 2.3; 6.0; 20.1; 2.7 | 3.0; 6.2; 23.1; 3.0 | 1.1; 5.2; 18.9; 1.9 |
| Of the commit: on the follower | 10.0 | 10.8 | 8.4 |
| A loop: running; in a run queue | 0.45; 0.19 | 0.44; 0.22 | 0.42; 0.24 |

**The tail was freshpipe's, and not the hypervisor's.** That had been the guess. A trace of the kernel's scheduler on three nodes, for 15 s each, showed:

| suspect | found |
| --- | --- |
| The disk | A flush took 0.3 to 3 ms at p99. The p99 of 64 ms for a sync was its callback's wait for the loop. |
| Safepoints | 2 of 1,578 took over 30 ms, on twelve nodes in four minutes. |
| One long wait for a CPU | At most 29 ms. |
| The loop's own backlog | It did not sleep for 35 to 310 ms, once or twice a second. About a quarter of those times were in a young collection, which took 0.2 to 0.6 s of every 8. |

The client then multiplied those bursts: a few refusals lowered its limit, and it shed up to ten times as many decisions as the nodes did.

**Eight cores.** The nodes acknowledged all 415,000 events a second, with 1.9 of their cores idle. Replays were capped at 5x, and the run is not `valid`, since one reached 4.92x and a promotion was missing.
The disks allow only a quarter of the keys. With that and a fifth of the seeded rate, rows are smaller than on day 35. At the full seeded rate, merges of the hard-linked history filled the disks within minutes.
