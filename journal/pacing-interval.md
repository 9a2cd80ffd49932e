# One pacing interval

**Problem.** On 100 two-core machines, 13 to 16% of decisions were late. The event loop never slept, and half of the load took 86% of its time, so its cost was in frames, flushes and wake-ups.
A node flushed every 3 to 10 ms to stay 20 ms fresh, although the budget is 2 s. Its [rounds](append-rounds.md) followed the record rate, ended at 12 ms, and were ignored by clients above twelve nodes.

## Design

[The manual](../docs/pacing.md) has the table. These are the choices behind it.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The signal | The share of time in which the loop runs or waits for a CPU. | CPU time shows 0.5 for a loop that never sleeps. |
| The law | A rising function of the load, with hysteresis. The load falls with the interval, so there is one equilibrium. | Holding the load at 0.8: a node at the nominal load would go unpaced, which takes 3.43 cores for three instead of 2.44. |
| The bound | 96 ms, fixed. | The measured slack. Overload and elections reduce it, and a shorter interval would then add load. |
| The steps | Doublings, at multiples of cluster time, so that nodes with different loads share flushes. | |
| Flushes in an interval | Three, evenly spaced. | Two, close together, give about the same age by calculation. But a gap above 40 ms costs a bare TCP acknowledgment, and a follower would hold a late leader's entry for most of an interval. |
| Who waits for the round | The producer. The leader appends in every regular flush. | Appends only in the round: a late frame, a backlog or a client with a short `maxLinger` would wait a whole interval. |
| The round's time | Above 24 ms, a third of the nodes at each flush. | One time for all: a producer would send to 100 nodes at once. This was not measured. |

A read whose session is ahead of its replica, and an election, ask for a flush within 2 ms. Without the first, `PacingTest` shows a session read that waits for the busy follower's next flush.

## Each interval

Three nodes on six CPUs, `kestrel.yaml`, TLS, 5x replays and factor 1, on a shared host. The settings rotated within one run, with two windows of 4 s each. Loop time and wake-ups are a node's.
Ages and acknowledgments are the median of each 100 ms's maximum, in ms.

| interval; poll | cores, all nodes | loop | wake-ups a second | age | acknowledgment |
| --- | --- | --- | --- | --- | --- |
| 0; none | 3.43 | 0.69 | 1,761 | 20 | 18 |
| 6; none | 2.92 | 0.55 | 1,455 | 27 | 22 |
| 12; none | 2.50 | 0.47 | 1,234 | 38 | 30 |
| 12; 0.5 | 2.44 | 0.44 | 1,271 | 39 | 32 |
| 24; 1 | 1.76 | 0.33 | 819 | 57 | 40 |
| 48; 2 | 1.59 | 0.27 | 426 | 86 | 78 |
| 96; none | 1.53 | 0.29 | 1,255 | 150 | 140 |
| 96; 2 | 1.41 | 0.23 | 429 | 154 | 146 |

At 48 and 96 ms, clients sent more packets than at 24, probably clock requests for the older proofs. Their own budget came later.

**Polls by themselves,** at factor 6 and 24 ms, in the same way on a quiet machine:

| poll | cores, all nodes | loop | wake-ups a second | each 100 ms's slowest read |
| --- | --- | --- | --- | --- |
| none | 4.32 | 0.83 | 943 | 10 |
| 1 ms | 3.69 | 0.69 | 433 | 9 |
| 2 ms | 3.55 | 0.66 | 293 | 10 |

## Separate machines

Twelve two-core machines with 80 clients and 20 producers at factor 1.5; one run each, on the same machines. The newer build also has the client's budget for extra attempts and cheaper ids, so this is not pacing's gain alone.

| build | not fresh; the floor | loop: running; waiting | a node's peer segments received | replay, cores |
| --- | --- | --- | --- | --- |
| 0.4.0 | 6.4%; 3.3% | 0.53; 0.27 | 480-550 | 0.15 |
| 5b8e1643 | 0.28%; 0.20% | 0.41; 0.14 | 270-320 | 0.38 |

On 100 machines, the first law used 24 ms in 42% of the samples, 48 ms in 50% and 96 ms in 5%.

## Shards

Factor 28 on 21 cores, with the first law; one run each on a quiet machine. Three shards save a seventh of the CPU time, partly through slower replays, but have no room for more load. So the default stays.

| shards a node | cores; of which loops | a loop's load | context age p99.9, ms | not fresh | replay |
| --- | --- | --- | --- | --- | --- |
| 6, the default | 15.5; 8.6 | 0.6 | 117 | 156 | 5.0x |
| 3 | 13.4; 7.3 | 0.8 | 278 | 3 | 3.7x |

On six cores, factor 6 held, with an age p99.9 of 96 ms. At factor 8 the one loop had a load of 0.89, and 5% of decisions were late. What remains there is each record's work.

## Decisions with `write`

On 100 machines, 29% were late, with a median of 68 ms. By count, the chain has four transits of 3 to 5 ms, two waits of about 5 ms for an urgent flush, two syncs, and five passes through a loop's queue. Three changes followed:

| flaw | change |
| --- | --- |
| Frames left 4 ms into a sync, without the durable index. The leader's readable index then needed two more flushes. | They wait for half of the time to the next regular flush. |
| The end of a sync did not wake a loop that slept between two polls. | It does not sleep while frames wait. |
| The acknowledgment and the answer were two packets: a node sent 3,100 a second for 2,200 received. | The acknowledgment waits up to 8 ms for the answer. |

An urgent flush every 5 ms instead of 10 would gain about 4 ms by calculation, but double the peer frames of a loop with a load of 0.7 or more. It was not tried.

Afterwards, on twelve machines, the median was 51 ms, a node sent as many packets to clients as it received, and hedges won for 7% of the decisions instead of 10%.
The machines differed, so this is not the changes' own gain. **The target of 0.1% is missed:** 4 to 6% were late in the calmest 20 s, and 21% in all, beside two nodes that lost 1.4 and 0.7 of their cores to the hypervisor.

[The chain of a decision](decision-chain.md) continues this.

| next step | why |
| --- | --- |
| Time each wait of the chain on the node. | The figures above are counted, not measured. |
| Answer a position at the commit index, and send entries before the leader's sync. | The two syncs would overlap. That changes the rule that a follower must know of a served offset's commit, so it needs the simulator. |
| Count a late timer as load. | Steal time counts only in proportion to the loop's CPU time, so a virtual CPU that wakes late adds little. |
| Leave a starved leader sooner. | A decision's write cannot be hedged, so each of its three leaders' stalls makes it late. |

## Wrong guesses

- **The load alone cannot tell a light node from a busy one.** Unpaced, `card-only.yaml` has a load of 0.54 and the nominal load 0.71, but the first law held both at 12 ms.
  That saved the first 39% of its CPU time, and raised its send-to-visible p99.9 from 24 to 41 ms. A node with few records now has higher thresholds, and a later run had 10.7 ms.
- **A decision with `write` at factor 1 took 12.9 ms at the median instead of 5.9,** since the interval stayed at 24 ms with a load of 0.41. That interval now ends at 0.43, and a later run had 6.8 ms at 12.
- **A cap of 8,192 records in an interval was too high.** At factor 28 on 21 cores, shards with a load of 0.6 took 48 ms, and context age p99.9 was 117 ms. The threshold now rises with the records.
- **The first load omitted steal time.** A node that lost 0.73 of its two cores reported 0.55, like its peers.
- **Limits that are checked once in a turn lost their permits.** A backlog's bucket held 20 ms of them, so at 96 ms it seemed unused, and fell to its minimum.
  40,000 simulated late events took 25 s, and 1.6 s once the bucket grew with the interval; unpaced, they take 0.9. A follower's catch-up had the same flaw, by calculation.
- **A backfill raises the load, and so paced itself.** A simulated import took 241 ms instead of 37. A WAL batch of 128 KiB is now flushed at once, which makes that 27.
- **Passing the round through relays gained nothing.** In `WriteRelayTest`, a producer sent 14 frames a second with it and 13 without, since it already waits for the first answer to its last frame. It was removed again.
- **A fixed hysteresis let the interval alternate** between 24 and 48 ms in the simulator, where a doubling saved more than 0.12. A reverted halving now widens it.
- **Removing the wait for a frame's first answer** made a large unpaced cluster's writes slower in `WritePathTest`, 64 ms against 49. It stays for nodes that name no round.

**Huge pages for the code cache and `malloc`** gained nothing at factor 4: 3.32 cores against 3.33, in one run each.

`AcknowledgmentBatch`, the slicing of a round's appends and rarer housekeeping were not measured by themselves.

**Tests.** `PacingTest` and `PacingIntervalTest`, with `scripts/mutate pacing`. Two of eleven random seeds change the nodes' loads every few seconds.
