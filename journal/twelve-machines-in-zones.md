# Twelve machines in three zones

## Questions

Release 0.3.0 had run only on one machine. There, nodes share their CPUs, page cache and disk, a lost node's CPUs go to the survivors,
and 32 cores cannot carry a card network's peak. So these questions need separate machines:

1. Do eight 2-core machines carry the load of twelve (36,000 events/s, 7,200 decisions/s) when a zone loses power, pauses or is cut off?
   How long does a restart take under that load?
2. Do twelve 8-core machines with 2,000 partitions hold 415,000 events/s and 83,000 decisions/s with `write`? If not, what is the limit?
3. How long does a replaced node take to full redundancy with an object store?

The third was not run. A store holds hard-linked segments as real copies, which is over 200 GB at the lowest density, and each machine has 24.

**Conditions.** [Virtual machines](../docs/development/bench.md#separate-machines) with TLS and default settings, without the systemd unit's CPU weight.
Zones add no delay. Traffic passes a user-space tunnel, which takes about 0.5 of two cores and 1 of eight. A power loss drops the unsynced writes of the WAL only.
Each row is one run, and times are in ms.

## Two cores: first runs

Both runs are of 5423d32d, with 10% density, uncapped replays and six 4-core generators. Both were `valid`, with no violation.
In the second, clients had `--zone`, and six nodes had `-Xms2g` and huge pages for the heap. Neither showed a gain in a node's CPU time or in frames a decision (2.95; 3.02).

| decisions not fresh, of 7,200 a second | first run, 480 s | second run, 240 s |
| --- | --- | --- |
| the first 20 s of load on cold JVMs, not measured | 28,296 | 38,925 |
| 110 s without a fault | 431 | 61 |
| a zone without power, for 60 and 50 s | 9,803 | 515 |
| the 20 s with the card view's promotion, on eight nodes | 25,355 | 20,014 |
| a zone paused for 20 s, and the next 20 s | 318 | |
| a zone cut off for 20 s; the 10 s around its return | 4,988; 15,562 | |
| all | 1.6% | 1.2% |
| echoes over 50 ms | 24 of 118,869 | 5 of 59,903 |
| restart of four nodes under load, to ready | 26-33 s | 32-49 s, under a profiler |

1. **The survivors have the CPU time.** A shard's loop rose from 0.40 to 0.46 core. But a pair commits at the speed of its slower node. During the first run's
   power loss and cut, one survivor had a whole core of steal time, and acknowledgments took up to 3.7 s.
2. **A promotion on eight nodes stalls them for 5 s.** Tasks of the class `REPAIR`, which load and index bases, took up to 0.66 core, and the JIT compiler 0.2.
   The loops stalled in reads of cold rows, and peers saw 700 ms of silence.
3. **A returning zone is worse than a lost one.** The survivors' loops stalled in reads, and starved nodes gave up leaderships as `SLOW_WAL`.
   The fixed 12 MiB/s of `CatchUpBudget` is suspected. It did not repeat on one machine.
4. **A restart has no single cause.** Of the CPU time in its first 25 s, the compilers took 27%, recovery 22%, the shard 17%, the collector 9% and page touches 6%. Nothing was changed.

## Eight cores: first runs

A node has 500 replicas. The full keys' rows would take 18 GB for each version, so the disks allow a quarter of them: 10 million cards.
The workload is `kestrel.yaml` with 167 partitions, 833,333 cards, 416,666 devices, 20,833 merchants, 6,250 events/s and 1,250 decisions/s for each node, at
`--load-factor 5.534 --decide`. So rows have their size of day 35, and each key has four times its live rate. Density was 10%, and replays were capped at 5x.

| build; load | measured | not fresh | decision p50; p99 | acknowledgment p50 | refused writes | `MEMORY_LIMIT` transfers | a node's cores | echo p50; p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5423d32d; full | 90 s | 84% | 300; infinite | 1,341 | 803,096 | 9,394 | 4.7 | 8; 43 |
| with both fixes below; full | 10 s, after 100 s with 24-64% | 40% | 81; 902 | 161 | 0 | 0 | 4.5 | 6; 25 |
| the same; half | 60 s | 6.0% | 41; 170 | 59 | 0 | 0 | 3.8 | 8; 29 |

The fixes were not measured apart. The later rows also have other commits, eight generators instead of six, and machines that were chosen for low steal time.

**The WAL copied every group at once.** A group is written again once the WAL has advanced by 64 MiB plus 256 times its tail. With more than 256 groups,
the WAL outruns that, so all became due within a second, at 40% of the load. Each shard copied 4 MiB a step, which filled its 10 MiB of backlog. Writes were
refused, and every leadership moved and moved back. The factor is now at least twice the node's group count, and a step is 256 KiB.

**Heap growth stopped all shards.** The soft limit rose by gigabytes, with 256 MiB touched ahead. The stall monitor then showed every shard in an allocation for 3 s.
Half of the heap's size is now touched ahead, and the limit rises only into those pages. [One machine](shards.md) had shown no gain from that.

**The first run's 2,477 `WRONG_VALUE` reports were the checker's.** Each key's expected count stopped changing. A write that timed out, but whose offset a `before_write`
answer had shown, blocked the oracle's later events. For one key, `export` gave 214 distinct payments, as served, where the oracle expected 182.
`HistoryCheckerTest` now has the case.

**What remained at full load.** On two profiled nodes, each shard was half busy. Reads at a position took 29% of it, ticks 14% and appends 9%.
The hot merchant's partition had the most late decisions. Generator 0's one producer thread was 92% busy, and 81% of that generator's decisions were not fresh.

## The repeat

[The last runs](../docs/benchmarks.md#twelve-machines-on-day-35) were worse than the first: 2.8% not fresh against 1.6% on two cores, with a median age of 89 ms against 50,
and 78% against 40% on eight. They had other machines and a later build. [The machines were the cause](hundred-machines-tail.md#no-regression) on two cores, as far as one machine can show.
