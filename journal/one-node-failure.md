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
| Both healthy nodes stalled at the moment of reconnection. The returning node logged stalls of over 100 ms in elliptic-curve code. | TLS handshakes ran on the event loops of nodes and clients, in cold code. | A node runs them on the common pool. So did the client in the measured runs; it now has its own thread, since an application can saturate that pool. | none |
| First hedges left after 21 to 46 ms. | The hedge delay follows the mean round trip, which a slow node raises just when hedges are needed. | At most 8 ms above the fastest recent round trip. | `HedgeBudgetTest`; no answer in 20 ms |
| With 100 to 150 ms of delay and 10% loss on one node, 1,249 decisions were late, and hedges left after 66 or 166 ms. | That node kept leading, so a third of the partitions lagged everywhere. Lag outweighed latency in the ranking, reads went to the slow node, and their hedges emptied the new budget. | A node that is 40 ms late ranks below any fresh replica. Second answers for lag do not use the reserve. | `HedgeBudgetTest`; no answer in 30 ms |
| During an election, reads went to the paused node first. | The surviving replicas lagged by more than it had been silent. | A node with an overtaken read that is 40 ms old ranks as late. | `HedgeBudgetTest`; a hedge delay for each read |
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
| With loss and delay, batches took up to 873 ms, and a write waits for the batch before it. | The leader was slow, but never silent for 300 ms. | Followers report their node's shortest round trip. A leader whose own is three times that, and over 40 ms, yields. | 1,690 to 840-1,421 ms, with the next row |
| Three partitions kept their slow leader, and a write took 1,653 ms. | Their last entry was acknowledged only after the transfer's 300 ms timeout, and the next try came 3 s later. | Over a slow link, the request to campaign follows the entries at once. | `FailoverTest` fails without it |
| Writes took 560 to 860 ms, 20 to 33 s after a kill. | Leadership returned for each partition as soon as it served, while the node rebuilt the others. Its event loop waited for a CPU 60% of the time, and transfers expired. | It returns 2 s after the node's recovery work ends, if no reply gap exceeded 100 ms. | each kill's slowest write is now its failover |
| One partition needed two elections, 840 ms. | Both followers pre-voted within a round trip, and granted each other. | In a tie, the lower node id denies. | 1 term instead of 2 to 4 (`FailoverTest`) |
| A leader that received nothing stalled writes for 838 ms. | It waited 800 ms for a quorum. | 500 ms. | 856 to under 700 ms (`FailoverTest`) |

## Results

Each run lasted 17 minutes, and applied each fault to each node in turn. *Before* is fb65eb3, on one set of four machines.
*After* is the code of 58b0b62 on ca3f2fa, with the logging patch, on that set and on another. A fault's figures include the
node's return. The generator had a pre-touched heap of 6 GiB. No run broke a promise or refused a write.

| fault | before: not fresh | before: slowest write, ms | after: runs | after: not fresh | after: slowest write, ms |
| --- | --- | --- | --- | --- | --- |
| kill, restart after 5 s | 1, 0, 0 | 521 | 5 | 0 | 655 |
| pause, 5 s | 32, 0, 170 | 758 | 6 | 2 in one run | 661 |
| index commits of 3 s, for 5 s | 1, 0, 0 | 149 | 6 | 0 | 177 |
| emptied disk | 4, 0, 66 | 518 | 6 | 0 | 544 |
| old disk | 4, 0, 0 | 848 | 6 | 0 | 702 |
| cut off, 6 s | 0, 45, 620 | 815 | 6 | 0 | 546 |
| cannot send, 6 s | 0, 1, 21 | 541 | 6 | 0 | 675 |
| cannot receive, 6 s | 0, 29, 0 | 1,072 | 6 | 0 | 896 |
| 10% loss, 12 s | 0, 20, 135 | 1,069 | 3 | 0 | 252 |
| 10% loss and 100 to 150 ms of delay, 10 s | 0, 1, 0 | 2,319 | 6 | 0 | **1,421** in one run; 840 to 989 in five |
| disk at 20 IOPS, 10 s | not run | | 3 | 0 | 370 |
| power loss, restart after 3 s | 0, 0, 1 | 524 | 3 | 0 | 546 |
| whole run | 1,235 of 1,819,800 | | 2 | 2 of 1,884,600; 0 of 1,859,400 | |

A run between the two, on 4e808c1, had 85 late decisions of 1,839,600: 74 in one pause's election, and 11 in the first kill.

What is left:

- **Loss with delay can exceed 1 s.** Detecting the slow link takes up to 750 ms. In the 1,421 ms case the leader then lost its
  role with no successor, the batch waited for an election, and the write had queued behind an earlier batch.
- **An election can make both survivors slow.** They take half a second of waiting writes at once. Reads took up to 57 ms in the
  last runs, and 97 ms in the run between, when the generator's steal time was 60% of a core. This was not profiled.
- **A restarted node leads again late,** often more than 30 s after the fault. So in two of the five kills, the victim seems
  to have led few or no partitions.
- **Replays slow down** while nodes recover: the slowest view averaged 4.1 and 4.4 times the live rate, and 3.0 before.
- Loss was only on packets that the node sent. The Java client keeps the system's retransmission timeout.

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

## Packet loss

With 20% loss on all of one node's links, the slowest write of each second took 324 to 1,176 ms throughout. Replication was not the cause:
with loss on its peer links alone, none took over 203 ms. The Java client's sockets retransmit after 200 ms, and it cannot lower that.

So the node must not lead. Gaps between heartbeats cannot tell loss from a busy event loop, but the kernel counts retransmissions. A node that has 10% on most
of its peer links, in either direction, now yields. In three runs, the slowest write took 631, 422 and 565 ms, and none took over 250 ms after the first 2 s.
With 5% on every link, no leadership moved. `PacketLossTest` has the rule.

The same three processes, at 1,500 events/s, gave these slowest writes in one run each. Every decision was fresh.

| SIGKILL | pause | cut off | cut from peers | cut from clients | syncs of 2 s |
| --- | --- | --- | --- | --- | --- |
| 448 ms | 417 ms | 453 ms | 444 ms | 637 ms | 71 ms |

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


## A crashed process

A decision with `write` has 100 ms, so all of a crashed leader's were late for the half second of its election: about 500 on three nodes. But its machine refuses connections at once.
A follower that gets such a refusal, and has not heard the leader for 60 ms, now ends its election timeout. Only the stagger remains. In `LeaderExitTest`, a write at the crash takes 198 ms.
The silence is needed since a firewall can refuse one direction of a link. A lost machine refuses nothing, and takes as long as before.
The first version counted the stagger from each follower's own detection, so a saturated node won some elections. With 200 ms on every link it also needed a second term, so it is off there.
