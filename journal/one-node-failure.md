# One faulty node

**Problem.** The target is that every decision is fresh within 50 ms, and every write acknowledged within 1 s, while one
node is killed, paused, cut off or slowed. A kill left 114 of 54,000 decisions late on one machine, and the
[audit](promise-audit.md) saw writes of 1.0 to 1.6 s. The guess was that a restarted JVM took CPU from the other nodes.

**Method.** Three nodes on three virtual machines, each pinned to 2 of 3 cores, since a network tunnel takes about half a
core. TLS, `kestrel.yaml` at 9,000 events and 1,800 decisions a second, three 5x replays, and 1 million events of
history. The generator had a fourth machine with 4 cores. A temporary patch logged every attempt of each slow read and
write, and a sampler read each thread's CPU and run-queue time twice a second. The hosts are shared: steal time reached
40% of a core.

The guess was wrong. On separate machines, the first run had 1,245 late decisions. All but 35 fell in a node's *return*,
and the slow answers came from the two *healthy* nodes.

## Causes of late decisions

| evidence | cause | change | test; without the change |
| --- | --- | --- | --- |
| Each healthy node sent 20 to 90 MB/s for over 10 s to an emptied one, against 3 MB/s before. | A leader sent up to 4 MiB for each partition at once. A follower that waited for history refused it, and got it again after each round trip. | After a rejection, one entry is in flight until one is stored. | `FailoverTest`; 10 MB in 200 ms |
| Both healthy nodes took 57 to 68 ms when a paused node resumed. | The backlog left in frames of 4 MiB, which the event loop copies, checksums and encrypts in one step. | `CatchUpBudget`: 12 MiB/s for each node, in appends of 64 KiB. | `FailoverTest`; 8.3 MB in 20 ms |
| Both healthy nodes stalled at the moment of reconnection. The returning node logged stalls of over 100 ms in elliptic-curve code. | TLS handshakes ran on the event loops of nodes and clients, in cold code. | They run on the common pool. | none |
| First hedges left after 21 to 46 ms. | The hedge delay follows the mean round trip, which a slow node raises just when hedges are needed. | At most 8 ms above the fastest recent round trip. | `HedgeBudgetTest`; no answer in 20 ms |
| With 100 to 150 ms of delay and 10% loss on one node, 1,249 decisions were late, and hedges left after 66 or 166 ms. | That node kept leading, so a third of the partitions lagged everywhere. Lag outweighed latency in the ranking, reads went to the slow node, and their hedges emptied the new budget. | A node that is 40 ms late ranks below any fresh replica. Second answers for lag do not use the reserve. | `HedgeBudgetTest`; no answer in 30 ms |
| All clients stalled together for 100 to 200 ms, during a collection in the generator, also with no fault. | The generator's heap was growing. | Measured with a pre-touched generator heap. | |

The first four went in together, and took a kill, a pause and an emptied disk from 1,182 late decisions in one run, and
240 in another, to 2 in two rounds. Their gains on real machines were not measured apart; the last column has each one's
effect alone, in virtual time.

Pacing must not become a stall. A follower also gets, free, as many bytes as the log has grown; without that it fell
14.8 MB behind at 25 MiB/s. One that the quorum needs is not paced; without that a write took 1,267 ms.

## Causes of slow writes

| evidence | cause | change | effect |
| --- | --- | --- | --- |
| With 10% loss, one request to the leader took 1,487 ms, with no election. | TCP: 200 + 400 + 800 ms for three losses in a row. | Linear timeouts, and a minimum of 50 ms. | 1,572 to 265 ms |
| With loss and delay, batches took up to 873 ms, and a write waits for the batch before it. | The leader was slow, but never silent for 300 ms. | Followers report their node's shortest round trip. A leader whose own is three times that, and over 40 ms, yields. | 1,690 ms to under 500 |
| Writes took 560 to 860 ms, 20 to 33 s after a kill. | Leadership returned for each partition as soon as it served, while the node rebuilt the others. Its event loop waited for a CPU 60% of the time, and transfers expired. | It returns 2 s after the node's recovery work ends, if no reply gap exceeded 100 ms. | see below |
| One partition needed two elections, 840 ms. | Both followers pre-voted within a round trip, and granted each other. | In a tie, the lower node id denies. | 1 term instead of 2 to 4 (`FailoverTest`) |
| A leader that received nothing stalled writes for 838 ms. | It waited 800 ms for a quorum. | 500 ms. | 856 to under 700 ms (`FailoverTest`) |

## What failed

- **Postponing a campaign after granting a pre-vote** was the first fix for split votes. Its test passed without it: once
  the grant has left, the candidate's new term already denies the voter's own pre-vote. It was removed.
- **Cancelling only the loser's pre-vote** still split, because its next pre-vote accepted the earlier grant.
- **Yielding on one comparison of round trips** caused a needless transfer after a failover, since the two nodes' windows
  are not aligned. The difference must now last a window.
- **Counting any recovery task as a recovery** would have stopped leader balancing on a monitored cluster, because
  status requests use those workers. It takes 20% of a CPU now.
- **The shorter quorum check** let the mutant `echo-to-leader` survive: its scenario's replies arrived after the leader had
  stepped down. They now arrive after 450 to 530 ms, and all 24 mutants fail.

Rejected by reasoning: a second connection for hedged writes doubles the connections, and its handshake meets the same
loss. A fixed round-trip limit for leading would stop all transfers in a cluster that spans regions.

## The hedge budget

Without one, overload made each read go to all three replicas. In the fake cluster with every node 20 to 200 ms slow,
30,000 reads caused 18,820 hedges, and at most 5,000 with the budget. A plain bucket failed the second test: jitter emptied
it, and a node's failure then found no token. So half of it is reserved for reads that have waited 15 ms. A node that has
been silent for 250 ms needs no token. Retries after a stale answer are not budgeted, or one stalled partition would
spend the other partitions' hedges.

## A WAL that ends in uncommitted entries

This known gap had no test. A leader appends entries that never commit. The next leader replaces them, and the first node
seals and checkpoints the replacements. All WALs then lose their ends, which is beyond the durability promise. The first
node recovers its *old* entries, and kept its files, since they did not exceed its log. In `ALL_WALS_DAMAGED`, 24 of 42
seeds then gave wrong features.

Truncating to the log's base would be safe, but would discard the newest checkpoint at most restarts. So each tick now
adds the commit index to the WAL, if it has changed, and a restart truncates files to that. All 83 seeds pass, and the
mutant `committed-files-only` fails. The costs are a few bytes for each group and tick, and a rebuild of files that were
finished within a tick of a crash.

## An index node's restart

On one machine, it [slowed writes for 3 s](index-nodes.md#wrong-guesses). With three replicas and two index nodes on five
machines, it does not: in four restarts, the slowest acknowledgments during the reload were 118, 99, 88 and 124 ms, against
about 50 ms in a quiet second. What is left is CPU: in an earlier run, a feeder's checkpoint builds made its event loop wait
30 to 57% of the time for 1.5 s. Whether the shared disk or the shared CPUs caused the 3 s was not separated.

In that run, 105 of 216,000 decisions were late, in two stalls of about 100 ms while only one index copy served. A read
then has no replica to hedge to.

