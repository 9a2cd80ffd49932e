# 100 machines, 1,000 processes and the last checks

The tables are in [Benchmarks](../docs/benchmarks.md). This entry has the causes, and what is still unexplained.

## 100 nodes

- On 2-core machines, CPU use was 98%, of which the network tunnel took about 0.6 core. Of 36.0 million decisions that were not fresh,
  35.8 million were late, 188,581 unavailable and 542 over the bound. The checker saw 243 million answers, left 5.6 million undecided and found no violation.
- On 4-core machines a node used 0.66-1.23 cores and 1.9 GB, and sent 370-670 frames/s on 21-25 peer connections. Median context age was
  28-48 ms by generator. Event loops stalled for 100-150 ms about once a minute; the cause is unknown. One generator had
  87% of the decisions that were not fresh. One generator's machine was lost before its report was copied, and another's report (no violation) was not copied.
- 12 nodes on 2-core machines had a context age p50 of 47-51 ms and p99 of about 125 ms, with 0.95 core for a node and 0.45 for its tunnel.
- Not run: the 30-node step, and the search for the fewest nodes that hold the load of 12.

## 1,000 processes

Ten nodes ran on each of 100 4-core machines, with 20,000 partitions and 1% of the load. They were ready in 25-31 s. A node took 0.2 core and 260 MB,
and sent 350-390 frames/s on about 21 connections. The metadata leader had 1,360 frames/s, 1,097 connections and 736 MB; these grow with the cluster, as does
the 4.2 MB status. There was no violation in 6 million events, but 76% of decisions were late, at 85% CPU.
A lost machine was `DOWN` after 27 s, and its 600 replicas were replaced after 233 s. [The cause and its fix](thousand-nodes-simulated.md) are recorded separately.

## Open failures at 399a940

- `scripts/simulate` seed 43277 times out waiting until every node is ready and holds its history. It breaks no safety check. The other 100,099 seeds pass.
- The memory drill failed "no live write is refused" on an 8-core machine: with its concurrent replays, rows reached the memory limit on all three nodes, and
  450,556 writes were refused, with a 30 s gap. The checker found no violation. The drill had passed on another host. The cause is unknown.
  The slow-clients, scale, membership and corruption drills passed.
