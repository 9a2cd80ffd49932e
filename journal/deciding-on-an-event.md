# Deciding on an event

**Problem.** A review tried the rule "at most 5 payments a minute" on bursts of 20. Reading first approved 15 to 20, and writing first almost always none.
A decision needs its key's row just before its own record, and a retry needs the same row later, on another replica. Rows had no versions.

## Reading a row at a past offset

Only the last option was built; the others were rejected by reasoning.

| option | cost |
| --- | --- |
| End the processor's batch at each such record, and evaluate there. | A row on disk stalls the partition. A busy key gets batches of one record. |
| Mark the record in the log, and let every replica store its answer. | A new log format, and three evaluations and disk reads for each decision. |
| Project the key's later records again, and subtract their size from its chain. | Nothing in the background, but quadratic for a busy key's batch. |
| **Note each update's offset and chain position** (`UpdateJournal`). | 16 bytes an update, for 2 to 4 s. |

Chains only grow, so a past row is the base and a prefix. Four things would destroy it, and each now waits: eviction trails the log's time by 2 s,
a merged base replaces the old one after 2 s, compacted entries stay for 2 s, and updates do not advance a cached row past a waiting read.
A busy row that has moved on is rebuilt once, and then follows its reads (`PastRows`). A fold for each read would collapse after a failover.

## Finding the position

The read is a request of its own, in the write's frame. So a slow index does not delay the acknowledgment, and the same request can go to a follower.
The acknowledgment gives the offset. Only a retry or a hedge searches the log, in one pass for all that wait.

Index nodes have no log, and asking them would add a round trip. The replicas keep rows there too, so they answer.

A first attempt's bound is the client's own elapsed time. A retry's rests on the replica's clock, so it is a [sum of two clocks](sum-of-clocks.md),
and stays fresh for about 1 s. Their maximum would give 2 s, but is too low if two machines are suspended in turn.

## Measurements

Three nodes and the client shared four cores of a busy machine, so the latencies say little. Events had three keys, with five features each.

| 1,800 decisions a second, three alternating runs of 10 s | nodes' cores | p50, ms | client frames a decision |
| --- | --- | --- | --- |
| A write beside a read | 1.85, 1.89, 1.75 | 43, 39, 45 | 0.94, 1.07, 0.91 |
| `decide` | 2.00, 1.81, 1.88 | 31, 34, 45 | 0.80, 0.70, 0.71 |

At 20 a second, a decision took 2.0 frames. One key took 10,000 decisions a second, each with another count. At 30,000, most timed out.

The `bursts` drill had 10 kills, 10 pauses and 10 cuts. All 10,000 bursts saw the counts 0 to 19, and 291 duplicates got their first copy's position.

## What went wrong

- With a timeout above 2 s, a healthy key's answer would expire while the decision waited for a stalled partition. The wait now ends at 1.75 s.
- The simulator found a `latest` fallback below the position of the same key's earlier result in one decision.
- The simulator (seed 1128) found a halt: after a merge, a cached row's refresh used `UpdateJournal` entries of the merged chains, whose key nodes the new chains reuse. A merge now discards them.
- The drill's first client had 800 threads, and kept sending to the failed node. Calls took up to 20 s, and 1,001 and 1,553 of 200,000 results were marked
  `before_write: false`; no other was wrong. In the second run, all but one of those calls had taken over 0.8 s.
- With the Python client and no limit on pending calls, one payment timed out 20 times after a node's restart. The cause was not isolated. The drill [has no such limit](loosened-drill-checks.md#bursts-on-a-cold-cluster).
