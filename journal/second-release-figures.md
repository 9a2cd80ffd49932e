# Figures of release 0.2.0

These are from 0.2.0's development builds, up to c74e9a4, with the targets of that time. No run had a violation. Times are in ms unless a unit is given,
and bold figures missed their targets. [Benchmarks](../docs/benchmarks.md) has the current figures.

## A hundred machines on day 35

Each node has a 2-core, 8 GiB machine, TLS, 2.2 GB of rows, and 35 days of history at true density, hard-linked from one partition.
Eighty decision clients each have a machine, and 20 of those also have a producer. They offer 300,000 events/s and 60,000 decisions/s
beside three uncapped replays. This is one 15-minute run of c0f87fd, with a power loss, a pause and a network partition in turn.
It is **not `valid`**, since the card view was not promoted.

```sh
freshpipe bench seed --workload bench/workloads/kestrel.yaml --end-time MILLIS --output-dir day-35
freshpipe bench format --config node.yaml --seeded-history day-35 --replayed-percent 93    # both on each node
freshpipe bench --seeded-history day-35 --url URL --replay-rate max --warm-up 120s --duration 15m --producers 1 --clients 1 \
    --run-id run1 --generator-count 80 --writer-count 20 --generator-index I --result-file I.json
```

| figure | measured | target |
| --- | --- | --- |
| events acknowledged; refused | 270 million; 0 | |
| answers checked; those compared with the oracle | 237 million; 5.9 million | |
| decisions not fresh | **0.23%**, all of them late | 0.01% |
| context age p50; p99; p99.9 | 49; 194; **infinite** | p99.9 100 |
| read p50; p99 | 11; 38. A bare echo's p99 was 30 during the run. | |
| acknowledgment p50; p99.9; slowest | 69; **772; 1,719** | p99.9 200; 1,000 |
| replay of card; device; merchant view, times live | **179; 356;** 2,638 | 360 |
| restart under load, to ready | **37 s** | 30 s |
| a node's CPU; peak resident memory | 0.85 core; 6.2 GiB | 6.5 GiB |

The machines are nearly saturated: traffic passes a user-space tunnel, and the host steals 0.16 core. The run includes merges of rows,
but not those of history, which start after about an hour and add 0.03 core. [The journal](hundred-machines-day-35.md) has the causes.

## Twelve machines on day 35

Two-core machines with the same history carry 36,000 events/s and 7,200 decisions/s from ten generators. These are 100 s runs of 596d14c, with
no fault and no promotion. [The journal](twelve-machines-day-35.md#after-the-changes) has each one.

| replays | context age p99.9 | acknowledgment p99.9 | read p99 | not fresh, of 721,265 |
| --- | --- | --- | --- | --- |
| none | 140; 107; 68 | 213; 168; 110 | 11; 13; 13 | 2; 41; 0 |
| capped at 360x; the card view reached 340x | 79; 90; 92 | 128; 136; 142 | 14; 14; 17 | 0; 64; 13 |
| uncapped: 602x, 1,392x and 4,267x | 78 | 118 | 14 | 0 |

The target for reads is 16, which is 5 above the idle echo. Replays should raise neither p99.9 over 1.25 times. The first two runs
without replay had a node with heavy steal time; against the third, the ratios reach **1.35** and **1.29**.
[Nine nodes](fewest-nodes.md) take this load, but with a context age p99.9 of 177.

## Three nodes

The nodes share 6 cores, and take 9,000 events/s and 1,800 decisions/s over sparse rows. Each figure is the median of three runs
of 8b2431f, alternated with 0.1.0. [The journal](cost-of-a-flush.md) has every run.

| load | a node's cores; those of 0.1.0 | context age p99.9 | read p99 |
| --- | --- | --- | --- |
| no replay | **0.64**; 0.91 | 22 | 3.4 |
| 5x replays | **0.74**; 1.01 | 27 | 3.0 |

The targets are half of the CPU time, 100 and 5. **Four times the load misses the last two.** Without replays,
[HTTP](http-and-backfill-input.md) takes **1.68 times** the Java client's CPU time, and Kafka 1.26, against a target of 1.5.

## Faults

[The audit](promise-audit.md) checks the Java client, HTTP and Kafka while five 2-core machines fail under load.
[The drills](drills-on-separate-machines.md) and [repairs](emptied-node.md) below ran on three or four such machines, with TLS.

| fault | effect |
| --- | --- |
| one faulty node at a time | The slowest acknowledgment took 0.9 s; 1.7 s with an old or empty disk; and once 4.1 s, soon after another node's restart. |
| power loss on all nodes | Writes stop for 22 s. |
| a restart beside a dead node | Their shared partitions stop for 12 s; 8 to 18 s with an old or empty disk. |
| an emptied node on day 35, at 4% density | It is ready after 39 to 46 s, and copies old history at 110 to 136 MB/s. |
| a dead node is drained | Three voters return in 20 s. When serving nodes took its replicas, **8,800 decisions were not fresh**. |
| upgrade, rollback and upgrade | **50 and 566** of 1.3 million decisions were late, in two runs. |
| HTTP writes at 2 and 10 times capacity | Goodput stayed above 83% of the peak. **One of four runs had 9 elections.** |

## Other measurements

These come from builds shortly before c0f87fd.

| figure | measured | target | method |
| --- | --- | --- | --- |
| three full replays on three 2-core machines, to the last promotion | 18 and 25 minutes; 35 to 55 with the busiest partition, extrapolated from a sample | 2 hours | [journal](dense-replay.md) |
| one changed 24-hour `sum`; `count_distinct`, without the busiest partition | 28 to 33 s; 49 to 60 s | 5 minutes | the same |
| peak resident memory with UUID keys and a fifth more replicas | 6.4 GiB | 6.5 GiB | [journal](warm-rows.md) |
| one key with 12,000 events/s: acknowledgment p99.9 against empty history | 0.96 to **1.33** times | 1.25 | [journal](late-event-index.md) |
