# A bound is a sum of clocks

**Problem.** A `session` read compared its node's clock with a peer's. [Consecutive suspensions cancel](bugs/clocks-and-sources/consecutive-suspensions-cancel.md)
in any comparison, and an independent tester (a model) got a false `FRESH` that way. Each repair had added a detector.

**Rule.** If one machine is suspended at a time, the true age is at most the sum of `n` machines' elapsed times, divided by `n - 1` (`ClockSum`). Each time runs from
a reading before the proof to one after the start of the read. Nothing has to be detected.

**Floor.** [No system can give less](bugs/clocks-and-sources/suspensions-hide-a-sources-age.md#no-system-can-give-a-lower-bound) than 1.5 times the proof's age on three machines, or twice beside a dead one.
So the ages of a56d9d96, which used one clock, need younger proofs. Its 2 s until a leaderless partition is stale, or for a decision's retry, cannot return.

## Readings without frames

The first version asked both other replicas of every key for their clocks: 8.7 frames a decision on 100 nodes. Now every answer carries a reading, and the client keeps them (`RemoteClocks`).

1. An earlier request that reached the node before its proof was also sent before it. That places the proof on the client's clock, and after every reading that the client had by then.
2. If the client has a machine of its own, it is the second clock. If it shares the node's, their clocks stop together, and another answer of the decision is the second clock.
3. The client cannot know which holds, so `ProofAge` takes the larger limit.
4. Where those contacts are over 45 ms old, it asks one replica, whose baseline is in the answer. A client with few reads asks both.
5. While proofs are over 35 ms old, it asks for a third clock.
6. Rules 4 and 5 [flooded the slow nodes of a large cluster](hundred-machines-repeat.md). So the last six nodes that answered any read count too (`RecentClocks`). If they all did within the
   answering node's round trip, the client asks for nothing; if within 10 ms, at most one replica. In `BusyNodesTest`, three slow nodes got 1,026 requests instead of 4,030, with the same bounds.

Rules 4 to 6 were [later relaxed](attempt-budget.md). These are simulated, for one client with 750 decisions of three keys a second, on an idle cluster:

| rule | frames a decision on 3; 48; 100 nodes | bound on 100 nodes, median; maximum, ms |
| --- | --- | --- |
| Ask both replicas. | 3.0; 8.4; 8.7 | 42; 137 |
| Use contacts up to 40 ms old. | 2.0; 3.05; 3.64 | 47; 82 |
| Up to 60 ms | 3.25 on 100 | 56; 123 |
| Up to 40 ms, and prefer a replica with such a contact. | 2.0; 3.0; 3.46 | 48; 82 |
| **Up to 45 ms, that preference, and one replica first after a loose bound.** | 2.0; 2.91; 3.27 | 51; 100 |

The gain falls with a client's reads for each node. On 1,000 nodes it should need about two frames a key; that was not simulated. Reads from an index node with a machine name of its own still ask three replicas.

`kestrel.yaml` ran for 20 s on three nodes with 6 cores, alternately before and after, with flushes every 10 ms:

| | factor 1, before | after | factor 4, before | after |
| --- | --- | --- | --- | --- |
| age p50, ms | 40; 40; 39 | 36; 35; 35 | 59; 48; 48 | 42; 39; 38 |
| age p99.9, ms | 101; 79; 79 | 71; 73; 70 | 327; 104; 139 | 110; infinite; 97 |
| frames a decision | 2.7-2.8 | 2.0 | 2.4 | 2.0-2.1 |
| server cores | 2.34-2.65 | 2.27-2.47 | 3.81-4.24 | 3.70-4.04 |

The first run waited for its host's CPUs. The infinite one had 552 late decisions, whose cause was not found. No gain in CPU time shows on three nodes.

## What was rejected

| option | why not |
| --- | --- |
| A follower's proof counts from the creation of its leader's frame. | Built and simulated with 10 ms flushes: the median fell from 39 to 35 ms, but the maximum only from 68 to 67. |
| The same, and reads prefer followers. | The median was 38 ms. |
| Always wait for three clocks. | 30 and 51 ms, but for a third frame and the slowest replica's latency. Users notice only the tail. |
| The leader's last index in place of a clock. | A hot key always has an accepted record in flight, so its read would wait for a commit. Not built. |
| The node waits for the next peer frame that echoes the read's arrival. | It adds up to two flush intervals to each read. Not built. |
| Requests carry other nodes' readings to a node. | One faulty client could lower every other's bounds. Not built. |

`SuspensionDetector` remains only to correct cluster time.

**Tests.** `ClockEvidenceTest` has random schedules on five layouts, with the client on either kind of machine. `scripts/mutate suspension clock-readings` removes each rule.
