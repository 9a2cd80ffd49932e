# A thousand nodes in the simulator

**Problem.** Many real processes on few cores mostly measure CPU contention. We wanted to know whether the protocols
themselves grow with the node count: start-up, peers, frames, the metadata leader's traffic, and repair.

**Method.** `scripts/simulate scale NODES [LOAD_PERCENT]` runs production nodes and four production clients on one thread,
in virtual time: 20 partitions a node, default log tuning, 0.2 to 0.4 ms of network delay, 0.2 to 3 ms for a sync. It starts
the cluster, creates two views, measures 1 s without load and 1 s with load, and then kills one node under load. Keys are
skewed. Each column is one run of one seed, on a shared host.

| nodes | 10 | 100 | 100 | 1,000 |
| --- | --- | --- | --- | --- |
| load, of the per-node rates | 100% | 100% | 10% | 1% |
| events; decisions a second | 30,000; 6,000 | 300,000; 60,000 | 30,000; 6,000 | 30,000; 6,000 |
| every node ready | 0.6 s | 0.7 s | 0.7 s | 0.7 s |
| both views ready | 0.9 s | 1.0 s | 1.0 s | 1.0 s |
| frames sent a second by a node, no load: mean (max) | 720 (900) | 696 (999) | 696 (999) | 705 (1,094) |
| the same, with load | 886 (913) | 828 (974) | 826 (944) | 700 (832) |
| peers of a node, with load: mean (max) | 6.1 (7) | 6.5 (7) | 6.5 (7) | 6.5 (7) |
| metadata leader, with load: frames sent; received a second | 869; 877 | 1,099; 1,106 | 1,106; 1,127 | 1,964; 1,971 |
| the same, from the kill to the repair | 968; 799 | 1,778; 1,553 | 1,847; 1,633 | 2,819; 2,669 at the end |
| kill to `DOWN` | 3.0 s | 2.9 s | 2.9 s | 6.0 s |
| kill to all 61 replicas replaced | 5.5 s | 5.3 s | 5.4 s | 18.0 s |
| reads not fresh; writes not acknowledged | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| partitions checked | all 200 | 200 of 2,000 | 200 of 2,000 | 200 of 20,000 |
| acknowledgments; answers checked, with no violation | 402,000; 80,400 | 389,558; 77,875 | 39,309; 7,899 | 11,377; 2,349 |
| wall time | 26 s | 168 s | 78 s | 1,301 s |

The node rows exclude the metadata leader, whose rows include its own partitions' frames. Peers and frames of a node do not
grow with the cluster. The leader is the only node that exchanges frames with all others. Detection takes six report
intervals, which are 0.5 s up to 500 nodes and 1 s at 1,000. Copies start 0.2 s after `DOWN` up to 100 nodes, and 2.0 s after it
at 1,000, where the leader scans the topology once a second.

**What this does not show.**

- Simulated nodes have unlimited CPU and bandwidth. The leader's overload on real processes, below, cannot occur here.
- 1,000 nodes carry only 1% of their load. One virtual second of them takes about 70 s of one core, with or without that
  load. A profile of 100 nodes was flat, with the checks at 23%, so we shortened the schedule instead.
- The replacement delay is 1 s, so repair starts at `DOWN`. With the default of 60 s, it starts 60 s after the kill. An earlier
  10-node run with 10 s started copies after 9.9 s and ended 2.3 s later.
- The replicas hold only seconds of events, so the repair time is that of the membership changes, not of copying data.
- The measurements begin 0.2 s after the views are ready, and include the end of the start-up traffic. With 0.5 s and an interval
  of 2 s, nodes without load sent 592 (10 nodes) and 569 (100 nodes) frames a second.
- An event goes to two partitions, and a decision reads two keys. There are no replays under load.

## With relays, and at the full per-node rates

Two runs of 1,000 nodes at commit aebace9, after [the relays](thousand-processes.md):

| load | 1% | 100%: 3 million events/s |
| --- | --- | --- |
| other nodes: frames sent a second, mean (max); peers, mean (max) | 564 (734); 5.8 (35) | 701 (797); 5.8 (35) |
| metadata leader: frames sent; received a second; peers | 883; 822; 65, during the repair | 795; 795; 64 |
| in the measured second: writes accepted; reads fresh | 29,850; 12,000 | 2,790,000; 1,122,000 |
| kill to `DOWN`; to all 61 replicas replaced | 6.5 s; 18.5 s | not reached |

No read was stale and no write refused. The leader's frames are those of a 10-node cluster's leader (787), against 1,964 before. A relay has the 35 peers.
The full-load run was stopped after the kill, at 49 GB and 32 minutes, so its history was not checked to the end; the other passed the checks.

## The replacement delay across leader changes

On 1,000 real processes, a lost machine of 10 nodes was `DOWN` after 27 s. Its 600 replicas were replaced after 233 s, although
copying took 35 s. The overloaded metadata leader changed twice, and each new leader restarted the delay of 60 s. A leader that
changed more often than that would never have started the repair.

| option | result |
| --- | --- |
| Store a wall-clock time with `DOWN`. | Not built: it changes the metadata format, and depends on the leaders' clocks. |
| A new leader replaces `DOWN` nodes at once. | Not built: a short restart during an election would move all of a node's replicas. |
| Every node notes on its monotonic clock when it saw `DOWN`, and a new leader waits for the remainder. | Replaces a node that has just returned, before its first report: `newLeaderWaitsForReportsBeforeItReplacesADownNode` fails. |
| The same, but at least for the silence timeout (chosen). | `replacementDelayContinuesAcrossLeaderChanges` passes with terms of about 6 s and a delay of 10 s, and fails without the change. |

A term must still outlast the silence timeout (3 s; 6 s at 1,000 nodes), as it must to mark a node `DOWN`. A leader that has
restarted counts from its restart. [The next run on real processes](thousand-processes.md) repaired a machine in 82 s.
