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

## Each step

Each row is one run of about a minute with `--decision-timeout 90ms`, unless it says otherwise. Only rows that say so shared their machines, so differences between other rows include the machines'.
A decision *without a position* was fresh and in time, but had `latest` reads in place of at least one `before_write` result. Its write was often still `UNKNOWN`.

| machines | build, and what is new | late; the floor, % | without a position, % | p50, ms | mean on the leader, ms |
| --- | --- | --- | --- | --- | --- |
| 12 of 2 cores | 22f4b34c, with the default timeout | 10.5; 0 | 0 | 41 | 29.4 |
| | e5696989: [one sync in the chain, and priorities](decision-chain.md); default timeout | 8.5; 3.0 | 0 | 33 | 17.9 |
| | a2c7e65c, on the same machines: clients shed only in a lasting overload | 1.20; 0 | 3.6 | 28 | 17.3 |
| | d3c12245: a leak in that limit fixed; longer leads | 0.38; 0 | 1.6 | 29 | 18.4 |
| 12 of 8 cores | d3c12245, with 6 shards | 17.8; 0 | 19.6 | 65 | 33.1 |
| | The same build and machines, with 4 shards | 8.1; 0.005 | 1.7 | 55 | 29.0 |
| | a6702fd5, with 4 shards: clients and peers share frames | 1.34; 0 | 1.6 | 41 | 22.3 |
| 100 of 2 cores | a6702fd5, for 270 s with a crash | 4.08; 0.93. At 15 quiet generators, 2.06 | 3.9 | 35 | 19.3 |

No run had a violation or a refused write. The runs on two cores were `valid`, and those on eight were not.

**On eight cores, packets were the limit.** A node received 18,700 data segments a second from clients and 9,700 from peers, and the tunnel's echo took 12 ms instead of 5. Four shards cut the peers' to 3,100, and shared frames the two to 10,700 and 2,300.

## What stands in the way

[Capacity for decisions](capacity-for-decisions.md) continues this. The target is 0.1%. On 100 machines:

| measure | value |
| --- | --- |
| A node's two cores: computing; system calls; the tunnel; stolen; idle | 0.75; 0.17; 0.54; 0.10; 0.45 |
| Its loop: running; in a run queue | 0.43; 0.20 |
| Mean ms on the leader: queue; append; commit; readable | 1.8; 3.9; 14.0; 1.7 |
| Late decisions that had neither an acknowledgment nor a fallback in time; that their client shed | 68%; 25% |
| Decisions for each refused extra attempt | 17 |
| Leadership transfers in 270 s; positions that were then or otherwise unavailable | 1,760; 143,000 of 46 million |
| Late in the first three 10 s of load | 74; 56; 38% |

- **The fallback rescues only about half of the decisions whose position is late.** It starts late, and needs a quorum and a permit of the attempt budget. Which of those fails has not been counted.
- **A loop has little room.** At a load of 0.63, a young collection or 50 ms of steal time leaves a backlog that takes longer to drain than it took to form.
- **Leaderships still move often,** 6.5 times a second. Whether that pays at this size was not tested by turning it off.
- **The cold start lasts over a minute,** although the warm-up now covers writes. It reaches its limit of 40 s on two cores.

## The next questions, on 100 machines

Twelve machines have a fifth of this size's late share, so they cannot answer these:

1. Why does each late decision miss its fallback?
2. Do the leadership transfers for short stalls pay? The same machines run with and without them.
3. Which of six settings of the loop and the JVM shorten a node's queue? Each is on at half of the nodes, by a bit of the node's id.

These machines had older processors than those above, and lost 0.1 to 0.3 of their two cores to the hypervisor. Each column is one cold run of 130 s after 100 s, without faults. None had a violation or a refused write.
The first two have experimental settings on half of the nodes each, so they are no figures of the product.

| | d45aa419 | the same, without transfers for short stalls | 520c09dc, idle priority, slower polls, and an unlimited `session` fallback |
| --- | --- | --- | --- |
| Late; the floor, % | 11.0; 3.6 | 17.4; 7.8 | 25.1; 9.8 |
| Late at quiet generators, % | 5.6 | 7.1 | 11.9 |
| Without a position, % | 3.5 | 3.4 | 19.8 |
| Leadership transfers | 1,137 | 405 | 467 |
| Client frames a decision | 4.2 | 4.2 | 5.4 |
| The echo's p50 at quiet generators, ms | 8.3 | 8.3 | 14.1 |
| The tunnel's cores on a node | 0.61 | 0.61 | 0.62 |

1. **The fallbacks left too late,** after 67 of 90 ms, so most were unanswered. Under 3% of the late decisions lacked a permit.
2. **The transfers made no clear difference.** Without them, 63% fewer positions were unavailable and 33% more were throttled. The floor doubled between the runs, which hides the rest.
3. [The decision's chain](decision-chain.md) has the settings' results.

**A wrong guess: that an early fallback is cheap.** The third run sent one for every slow position, and hedged it. The tunnel costs a node more than its loop, so those frames slowed every position, which caused more fallbacks.
[Fallbacks now have a budget](attempt-budget.md).

### Three groups of twelve

Each group had four six-core generators, 1.15 times the nominal load and uncapped replays throughout. A cell is one run of 70 s after 100 s: late at quiet generators, and without a position, in %, with a node's stolen cores in parentheses.

| variant | group 1 | group 2 | group 3 |
| --- | --- | --- | --- |
| `latest` fallback; sealing, the compiler and the collector at normal priority | 3.2; 6.0 (0.13) | | |
| Those at idle priority | | 1.2; 5.8 (0.13) | |
| Also the loop pinned to one CPU, and they to the other | 6.8; 7.1 (0.26) | | 2.1; 3.5 (0.12) |
| Idle priority, and fallbacks within the budget | | 0.92; 4.0 (0.13) | 9.1; 6.4 (0.17) |
| The same with the `session` fallback | 0.48; 7.1 (0.15) | 0.72; 8.3 (0.16) | 2.2; 6.9 (0.14) |
| That without the client's limit | 0.92; 8.5 (0.22) | 1.07; 7.0 (0.22) | |

The hypervisor took up to 1.5 of a generator's six cores, and that varied more than the variants did. Only the `session` fallback's gain shows in every group. Pinning and the removal of the limit were not kept.

### With the budget, on 100 machines

Both runs had the `session` fallback and no faults, on different busy hosts. Neither is `valid`, and neither had a violation.

| | c37321c7, for 150 s | dc37f430, on older processors, for 110 s |
| --- | --- | --- |
| Late; the floor, % | 20.6; 11.9 | 14.8; 0.79 |
| Late at quiet generators, % | 2.65 | 12.6 |
| Without a position, % | 21 | 30 |
| The loop: running; waiting for a CPU; a node's stolen cores | 0.46; 0.22; 0.29 | 0.45; 0.32; 0.17 |
| Client frames a decision | 3.9 | 4.3 |
| Refused writes | 1.4 million, at two generators without idle CPUs | 0 |

**Both are worse than the 4.08% of a6702fd5,** which had calmer hosts. With the older processors, the loop and the tunnel leave no room for this load. On those machines, the default `latest` fallback was worse still: 41.7% late beside a floor of 1.4%, and 7.9% without a position. Half of the late decisions were shed by their client.

**This may be a regression.** The loop waited 0.32 for a CPU in both runs, against 0.22 at d45aa419 on other machines with older processors, which had 11% late. Idle priority, slower polls and shared answer frames are new since then.
A control of 8f7b1f75 on the same machines could not start, since three of them did not receive the build.
