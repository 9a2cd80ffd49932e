# A hundred machines, repeated

## Questions

[The first run](hundred-machines-day-35.md) was not `valid`, and 0.23% of its decisions were late. Since then, hedging, placement, append rounds,
promotions and the bound have all changed. One machine cannot show a node with 80 clients and 20 producers on its own two cores, so:

1. Is context age p99.9 finite on 100 two-core machines on day 35, through three promotions and three faults?
2. Which decisions are still late, and how many of them does a bare echo explain?

**Conditions.** [Virtual machines](../docs/development/bench.md#separate-machines) with TLS, default settings, true density and the systemd unit's CPU weight. Eighty generators each have a
machine; the 20 with a producer have four cores. Machines were chosen from spares by steal time, before each run. A user-space tunnel takes 0.65 of a node's two cores,
and the host steals 0.15. A power loss drops the unsynced writes of the WAL only. Times are in ms.

## First run: a collapse

With 73fdad9d, **13% of the decisions were not fresh**, with or without a fault. The run was stopped after 450 s, with no violation and no promotion.
For one client, 95% of the late decisions read a partition of nodes 78 to 88, which hold the busiest merchant and the second busiest card. Two causes fed each other.

1. **Clock requests.** A client asked both other replicas for their clocks whenever one was slow or a proof was old, and again for each hedge.
   So a slow node got more frames: 519 a second from one client, against 25 for a typical node. Its loop got 0.46 core, its watermarks were up to 17 s old,
   and it gave away leaderships 338 times.
2. **The seeded placement ignored load.** A real cluster moves other partitions off a busy one's nodes. Hard-linked history fits on no other disk, so this one could not.
   `bench format` now places partitions by the weights of day 35, with the product's planner. The busiest merchant's nodes have 27, 35 and 36 replicas instead of 60.

## Second run: each change by itself

It had the new placement, and a temporary build switched all nodes and clients every 20 s for 560 s. It was `valid`, with no violation.

| setting | late decisions, in the slots without a promotion or fault |
| --- | --- |
| the old client | 14.5; 9.7; 4.7%, in three slots |
| [readings from other decisions' answers](sum-of-clocks.md#readings-without-frames) | 1.1%; 0.20% at the 43 clients with under 0.2 core of steal time |
| also a hedge budget for each node | 0.9%; 0.19% |
| that, and no `FASTER_LINK` transfers | 1.2%; 0.32% |
| that budget, and a CPU ceiling of 60% for replay | 0.9%; 0.28% |
| hedges from the 88th percentile, without and with that budget | 1.1%; 0.36%, and 1.2%; 0.57% |

Only the first change was kept. The other differences are within those between slots, since some followed a promotion. A bare echo was late 0.25% of the time.

- **Clients with steal time.** Twelve clients had two thirds of the late decisions. The worst lost 1.25 of four cores, and 18% of its decisions.
- **Promotions** made 284,000 (card), 49,000 (device) and 22,000 (merchant) decisions late. The next `apply` summed all segments on every loop, which stalled for 100 to 150 ms.
  The compiler took 0.18 core for 4 s, and 1.3 GB of the new bases were not in memory. The busiest producer had 81 `UNKNOWN` writes then, probably since a partition stalled while its buffer was half full.
- **Wrong guess: skipped preloads.** After the card promotion, a node loaded 130 to 500 rows a second on workers, for minutes. The cause was the benchmark. A replay rebuilds the
  template's keys, and every live key sorted just before them, into the block of the busiest card: 90 KB for each read. Live keys now sort last. An absent key beside a large row still has that cost.
- **A restart took 116 s and 103 s.** Copies of peers' bases took 60% of the recovery's CPU time, mostly to decrypt with code that was not yet compiled.
- **A loop has little headroom.** It runs for 0.5 core, and waits 0.3 in the run queue. With no replay work, the clients' late share was no lower.

## Third run: valid, and 2.5% late

84c815ab ran for 15 minutes with no violation and no refused write. Its generators also logged each late decision. It has the fixes above, those of the
promotion's stall and of base copies, and 5aa76225, which was reverted afterwards. [Benchmarks](../docs/benchmarks.md#a-hundred-machines-on-day-35) has its figures.
**The answer to the first question is no, and the run is worse than that of c0f87fd.** The two had different machines, so it does not show how much of that is the code's.

These machines were noisier, although they were the best 180 of 236, and the busiest partitions had the best nodes. The host stole 0.22 core from a node, 0.33 from a 2-core client
and 0.55 from a 4-core one. Of 593,000 bare echoes at 20 clients, 1.2% took over 50 ms; p50 was 7, p99 56 and p99.9 232. Those clients had 1.0% of their decisions late.

| clients' steal time, cores | clients | late decisions |
| --- | --- | --- |
| under 0.1 | 8 | 0.24% |
| 0.1 to 0.2 | 6 | 0.8% |
| 0.2 to 0.5 | 45 | 1.7% |
| over 0.5 | 21 | 5.4% |

| second | event | not fresh, against about 13,000 in any 10 s |
| --- | --- | --- |
| 9; 87 | the merchant and device promotions | 19,000 in 10 s each |
| 125 | power loss of one node | 15,000 in 10 s |
| 141 | the card promotion, with that node down | 91,000 in 10 s |
| 185 | its restart, ready after 81 s | 92,000 in 75 s |
| 365; 545 | a pause and a network partition, of 20 s each | 38,000 and 39,000 in 30 s |

- **The clients' machines probably explain most of it.** Ten clients had 56% of the late decisions, and 16% of all left their generator at least 10 ms late.
- **The busy nodes no longer stand out.** The busiest merchant has 8% of the decisions, and had 7.5% of the late ones.
- **The card promotion alone exceeds 0.1%,** so p99.9 would be infinite on quiet machines too. It was not traced again. Recompilation and bases that are not in memory remain the suspects.
- **The restart is bound by CPU time.** Recovery got 0.3 core, beside 0.3 for the compilers, 0.3 to 0.4 for the loop and about 0.5 for the tunnel.
- **Acknowledgments** had p50 74 and p99.9 1,026. The slowest, 4.1 s, came after the card promotion. The tail was not traced; nodes gave up 208 leaderships as `SLOW_WAL`.
- **The first minute of load overloads cold JVMs,** in all three runs. The checker left 1.2 million answers undecided, probably because of writes with no outcome then.

## Next

1. Alternate c0f87fd and the release on the same machines, to separate the code from the hosts.
2. Stagger a promotion's cost: load and read the new version before the switch.
3. Choose generators by their steal time under a trial load. A probe of 75 s did not exclude the worst ones.
