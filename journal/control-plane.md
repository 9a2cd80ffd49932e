# Control plane

## Problem

Up to 1,000 nodes must agree on nodes, placement and view states, with no all-to-all traffic. The
data path must keep running while that agreement is unavailable. The leader of the metadata group is
an ordinary data node, so its work shares an event loop with live reads.

## Replication

These choices come from reasoning; the alternatives were not built.

- **The log holds deltas, not commands.** A delta names the version that it produces, and only the
  first committed delta for a version counts. A new leader therefore needs no barrier entry, a lost
  proposal can be repeated, and a node can take the same delta from the log or from any peer.
  Replicating commands would need every release to compile a pipeline file identically.
- **Every command's outcome is committed, errors too.** A deposed leader cannot answer from outdated
  state, and a resent command finds its outcome among the last 64. The cost is one version for each
  refused command.
- **`READY` takes a confirmation round.** A stored report may predate a restart of its node, and an
  age limit only narrows that window. The leader instead asks all running nodes again, and decides
  from the answers. A node that dies delays `READY` and admin commands until it is `DOWN` (3 s).
- **A node's failure report fails only an unfinished version.** One node that is short of memory
  must not make the whole cluster refuse reads of a `READY` one.
- **Replay counts are not replicated** until the version ends. Heartbeats carry them, and each node
  keeps the maximum, so the count that a node shows never decreases.

## Placement

A new cluster is a ring on which zones and machines alternate. Each node leads one copyset, with the
nodes at two fixed offsets. Later changes are a greedy search. A move's cost is the load difference
between its two nodes, plus a price for each new pair of peers. The price is higher past 8 peers.
Prices and the balance tolerance are fractions of the mean replica count.

The table changes one setting at a time, on 100 nodes with 2,000 partitions on one machine. "Churn"
is 50 cycles of killing a random node and adding a new one. A node holds 60 replicas. The planner is
deterministic, so each case ran once.

| setting | kill: copies, most peers | add: copies, most peers | churn: copies a cycle; peers (mean); replicas |
| --- | --- | --- | --- |
| **chosen: price 0.05, 0.3 past 8; tolerance 0.1** | 60, 7 | 53, 8 | 131; 5-10 (8.0); 54-66 |
| no price | 60, 25 | 53, 55 | 114; 9-62 (39.9); 54-61 |
| 0.05 at any peer count | 60, 7 | 53, 15 | 114; 6-18 (11.2); 54-63 |
| no price up to 8 peers | 60, 8 | 53, 8 | 136; 5-10 (8.1); 53-66 |
| 0.15 up to 8 peers | 72, 6 | 76, 7 | 125; 3-8 (6.4); 53-66 |
| 0.5 past 8 peers | 60, 7 | 53, 8 | 127; 3-9 (7.9); 53-66 |
| tolerance 0.05 | 72, 8 | 67, 8 | 147; 6-10 (8.0); 57-63 |
| tolerance 0 | 101, 8 | 108, 7 | 218; 4-8 (7.5); 58-61 |

Balancing alone destroys the copysets: one added node gets 55 peers. The price past 8 peers does most
of the work, and the lower price gains little by itself. Raising it to 0.15 holds 8 peers through
churn, but adds 43% to the copies for an added node and leaves some nodes with 3 peers. Exact balance
doubles those copies, because load has to pass along chains of peers.

At 1,000 nodes in 3 zones, the initial placement took 135 ms and gave 5 to 8 peers and 54 to 65
replicas. Planning all the rounds for one dead or added node took 255 and 347 ms, so planning runs on
a background worker. Compiling a pipeline file does too.

Separation outranks balance, up to twice the mean load. With 6 nodes in 3 zones, a dead node's zone
partner goes from 60 to 120 replicas. The planner does not look at free memory or disk.

## Load on the leader

Measured in the test cluster, with three replays running and 20 partitions a node, on a busy host.
The time covers `onTick` and `onMessage`, without sockets. Reports slow from two a second at 500 nodes
to one a second at 1,000.

| nodes | reports a second | received | event loop time | longest call | whole metadata |
| --- | --- | --- | --- | --- | --- |
| 100 (3 samples) | 188-198 | 0.34 MB/s | 13-14 ms/s | 2-5 ms | 21 KB |
| 1,000 (1 sample) | 999 | 1.9 MB/s | 65 ms/s | 25 ms | 273 KB |

With 100 nodes and 2 ms of network delay, in virtual time, `apply` returned after 50 ms, and a version
was `READY` 38 to 46 ms after its last replica finished.

One status of 2,000 partitions holds the leader's event loop for 6 to 10 ms (34 ms the first time).
These figures are from before the relays, the slower reports and the status workers of
[thousand-processes.md](thousand-processes.md).

## Collecting reports only on change

The reporter built a whole report every 30 ms during a replay, to compare its digest. With 35 days of history that was
0.056 of a core on the event loop, of which 0.024 summed segment sizes. It now polls a hash of the few facts that matter,
and builds a report when that changes or one is due.

Thread CPU time in one run of the `upgrade` drill, with little history on a busy machine: 16,901 polls took 188 µs each,
and 4,388 reports 1,285 µs each. That is 8.8 s, where a report at each poll would have taken about 21.7 s. Starting nodes and
index nodes still build one at each poll.
