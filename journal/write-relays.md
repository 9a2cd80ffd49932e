# Write relays

## Problem

A producer sends each node a frame every 20 to 60 ms. With 1,000 nodes and 200 producers, a review counted 5,900 write frames a second
on each node, with 1.2 records each. A frame costs 66 to 200 µs, so that is up to 1.2 cores. The target was 1,500.

## Options

The figures are from `WriteRelayTest`: real routing cores in virtual time, 200 producers, 7,200 records a second for each of 15 nodes among 1,000,
and commits of 12 ms.

| design | write frames a second, for each node | acknowledgment p50; maximum |
| --- | --- | --- |
| Direct | 5,676 | 17; 37 ms |
| **Every node relays for its group** | **1,391** (the busiest: 1,771), and 717 frames of responses | 50; 100 ms |
| A linger of 133 ms (calculated) | 1,500 | 80; 146 ms |
| Two relays for 32 nodes (calculated) | 100, but 5,000 and 115,000 records on a relay | |

A relay of the last kind does not fit two cores, and would be a new role to operate. The long linger needs no code, but delays each event's
visibility by up to 133 ms, where a relay adds 20.

A group has half the square root of the node count, which balances the two hops. A relay also holds the responses for its next round.
Otherwise each frame from a leader would become about seven frames to producers.

A relayed write is the forwarded write that [a cut link](bugs/consensus-and-membership/cut-link-blocks-writes.md) already needed, so order and duplicates have no new rule.
Only a batch's first attempt is relayed. Probes for the leader start after 200 ms instead of 50, or most relayed batches would cause them.

## Limits

- Decisions with `write` are never relayed. Their frames do not grow with the cluster.
- Clients choose relays at random, so one node gets a quarter more than the mean.
- The group size assumes a producer for every five nodes. If all 1,000 nodes are gateways, a node gets about 3,500 frames (calculated).
