# The fault simulator

## Problem

The first simulator injected independent random faults, and passed 8,000 seeds. That says little unless it also fails
when a safety rule is removed. Most rules have a counterexample that needs four or five faults within one election
timeout, in the right order and on the right nodes.

## Options

1. **More random seeds.** A seed costs about 0.4 s of one core, which is too slow to wait for such a coincidence. It was
   not measured how many seeds each mutant would need.
2. **Unit tests of `RaftGroup` with hand-written messages.** They would restate each rule, and show no broken promise.
3. **Directed scenarios inside the simulator** (chosen). A script orders the faults and picks the nodes by role. Timing,
   tuning and workload stay random, and the same checks judge the run.

Odd seeds run random faults. Half of the victims are leaders, and a quarter of the faults arm another one for the
moment after an election, a commit, a membership change or a compaction. Even seeds run the other values of `Scenario`
in turn. Every 200th seed simulates several minutes, so that recent ids are evicted.

`drop-claims` needs a follower's commit index to stop inside an earlier term's entries. That takes a tail longer than
one append, so `LogTuning` has `maxAppendBytes`.

## Mutations

`scripts/mutate` compiles one patched file into a temporary directory, and runs the seeds of the scenario that targets
the rule. The seeds below are those of d888b16, and change with any edit that consumes random numbers.

| rule removed | first failing seed | scenario | invariant |
| --- | --- | --- | --- |
| restart-rule | 8 | LOST_COPY | committed entries agree |
| second-report | 8 | LOST_COPY | committed entries agree |
| vote-floor | 8 | LOST_COPY | committed entries agree |
| term-floor | 10 | FORGOTTEN_TERM | committed entries agree |
| floor-replacement | 12 | UNSYNCED_REPORT | progress |
| void-acknowledgments | 15 | RANDOM_FAULTS | progress |
| incarnation-challenge | 15 | RANDOM_FAULTS | an assertion in the engine |
| newest-membership | 14 | OLD_MEMBERSHIP | progress |
| stored-membership | 14 | OLD_MEMBERSHIP | kept voters store each membership |
| last-appended-on-follower | 1 | RANDOM_FAULTS | true watermark |
| last-appended-on-leader | 1 | RANDOM_FAULTS | true watermark |
| follower-term-check | 22 | DEPOSED_LEADER | true watermark |
| echo-to-follower | 1 | RANDOM_FAULTS | true watermark |
| echo-to-leader | 24 | DELAYED_REPLIES | true watermark |
| drop-claims | 62 | RETURNING_LEADER | true watermark |
| majority-confirmation | 28 | ISOLATED_LEARNER | true watermark |
| first-entry | 26 | RETURNING_LEADER | progress |
| duplicate-waits | 1 | RANDOM_FAULTS | acknowledged after the commit |
| history-lookup | 1 | RANDOM_FAULTS | a resent event counts once |
| history-before-base | 52 | LAST_COPY_IN_LOG | progress |
| committed-files-only | 54 | ALL_WALS_DAMAGED | features match the prefix |
| median-clock | 7 | RANDOM_FAULTS | progress |
| delivery-check | 1 | RANDOM_FAULTS | monotonic prefix |
| clock-shortfall | 30 | SUSPENDED_MACHINE | true bound |

`stored-membership` is caught only by an invariant that restates the rule; no run broke a promise without it. It looks
redundant here. A restarted voter waits for *all* other voters of each membership that it learns of, and each committed
membership is stored by another voter of the previous one, so the reports lead to the newest. That argument has not
been model-checked, so the rule stays.

## Bugs

| bug | found by | fix |
| --- | --- | --- |
| After a group lost records, their segments and checkpoints stood in for new records at the same offsets. Answers were wrong, or a build failed. | `ALL_WALS_DAMAGED`, 12 of 12 seeds (18, 52, 86, ...; the scenario's seeds have since moved) | A replica truncates its files to its recovered log before it takes a record. |
| A damaged WAL ended in uncommitted entries, and the group had lost the entries that replaced them. Files for those offsets were kept, and answers were wrong. | `ALL_WALS_DAMAGED` with an uncommitted tail, 24 of 42 seeds | The WAL stores the commit index, and files are truncated to it: 0 of 83 seeds. See [one-node-failure.md](one-node-failure.md#a-wal-that-ends-in-uncommitted-entries). |
| A leader that could send but not receive stalled writes for up to 1.22 s: 800 ms of heartbeats, then an election timeout. | `SINGLE_FAULT`, 20 of 193 seeds (542, 544, 612, ...; likewise) | It sends `TimeoutNow` when it steps down: 0 of 217 seeds. |
| Files of a partition that neither the WAL nor the placement names were never deleted. | Review. Every run now checks it, and `DEAD_NODE` provokes it. | They are deleted once the metadata is confirmed. |
| A replica that returned to a group recovered without it acknowledged entries below its own base, and served the lost records. | Review; no test. | It stops when its commit index exceeds the leader's log, as it already did on a conflict. |

Truncating is safe only if no peer counted on the truncated files, so a replica reports history as archived only when
its commit index is durable that far. Segments are deleted only after the restart rule has passed, so a missing WAL directory
alone deletes no history. Deleting whole segments was rejected: a merged one can reach from old offsets to beyond the
end of a healthy replica's log after a power loss. The cost is that a replica with a damaged WAL fetches again the
history beyond the damage.

## Stalls that 100,000 seeds found

Seeds 1 to 100,100 on f32c2b1 broke no safety promise, but about 50 failed a progress check.

| bug | seeds | fix |
| --- | --- | --- |
| A node adopted a peer's incarnation, and its answer was lost. If it had nothing else to send to that peer, the peer sent empty frames forever. A restarted replica never got its reports, or a node never heard the metadata leader. | `RANDOM_FAULTS` 30361, 36385, 63681, 71181, 94227, 96911 | A frame's header says whether the sender's handshake is pending, and such a frame is always answered. |
| The id table rounds source times up, so an idle log never evicted the ids of its last sealed second. A log at its memory limit stayed there. | `LIVE_OVERLOAD` 12800 | A log that is sealed and idle for the resend window raises its eviction limit by that second. |
| A leader's disk was too fast for the WAL's 400 ms stall limit, but a history lookup takes several reads. Writes took 1.0 to 1.2 s. | `SINGLE_FAULT` 18140, 21236 and 8 more | A live lookup that takes over 250 ms makes the replica `STALLED` for 5 s, so it transfers its leadership. |
| A version that had just become `READY` was refused by replicas whose metadata was older. | `SINGLE_FAULT` 2300, 64580 and others | See below. |

The six handshake failures looked like four different bugs. What they shared was one silent pair of nodes, between
which only one side had a reason to send. Answering every empty frame was rejected, since the answer is empty too and
the exchange would never end.

For the refused versions, the options were:

1. **Hold the read for up to 600 ms** if the replica has built the version. This fixed 11 of the 12 seeds examined. A
   session read waits only 50 ms on a node, and the refusal after that ended the client's retries. In 64580 the metadata
   leader is cut off from its peers just after the commit, so the index nodes learn of it only after an election.
2. **Hold it beyond its wait time.** Reads of any version whose replay has finished on this partition would then fill
   the queue that live session reads need. Not built.
3. **Serve a built version in any state.** The answer would be right, but the API says that it is refused. Not built.
4. **Answer `BEHIND` for 2 s after a confirmation round** (chosen), so that the client retries. A version becomes
   `READY` only after such a round, so at other times the refusal is immediate. The cost: in those 2 s, a read of
   another version that is built on this partition but not everywhere is refused only at the read's timeout.

## A node with one clock peer

Seed 43277 on fb65eb3 ended with one node never ready. It had no replica, so it exchanged frames only with the metadata
leader. Its own clock was 17 days ahead, and two clocks that disagree decide nothing. Normally a node's first
registrations reach all metadata voters, whose answers are clock samples; here cut links had lost them.

The same cause has a worse form, which no seed had shown. Such a node kept its first samples forever. If one came from a
clock that was later corrected, one further wrong clock made two of three, and set the node's time.

| option | result |
| --- | --- |
| Keep registering with all voters until the clock is trusted | Fixes the stall, but not the old samples. Not built. |
| Trust the metadata leader's cluster time | One node's word would set another's time. Not built. |
| Request an answer from each metadata voter while fewer than two peers have a sample under 2 s old (chosen) | It reuses the header's flag that asks for an answer. A node with two live peers never sends one. |

`ClusterTimeTest` has both cases, and both fail without the change.

## A resend that counted twice

Seed 1103 on aa9b0b5 broke a promise. The bug had come with 48e6ba3, and had survived two runs of 100,000 seeds.

A resend looks for its first copy in a snapshot of history, and then in the id table. While the lookup runs, it holds
the table's eviction limit, so a copy that is sealed meanwhile stays in the table. The lookup was released *before* its
write was appended. A write of over 256 records becomes several entries, and the first entry after a fully sealed log
sets the limit anew. The write's later records then rebuilt a shard, which dropped the first copy before the resend was
checked. The lookup now ends after the append.

The workload had no write of that size, except as a backlog after an outage. One backfill in 12 now has up to 500
events. `DuplicateDuringSealTest` directs the case. Its first version passed without the fix, because it sent live
events, whose ids stay for 2 minutes.

## A confirmation round longer than its allowance

Seed 24080 on 37e6566 refused a read of a version that had become `READY` 2 ms earlier. Replicas answer `BEHIND` for a
time after a confirmation round, and that time was 2 s. But a round ends only when every node has answered or has been
silent for 3 s, and a node had just been killed. The time is now the silence timeout plus 2 s. `ReadyPropagationTest`
directs the case. The cost named above now lasts 5 s.

## A version evicted just after its promotion

Seeds 56925, 58373 and 83985 on d888b16 ended with a view that refused every read. Under memory pressure the metadata
leader fails versions that no node reports as read. A promoted version counts as read, but only in reports made after
the promotion, and the leader acted on earlier ones 20 ms after it. Its wait of two report intervals now restarts when
the set of active versions changes. The eviction of versions has since been deleted.

## Two tests that could not fail

The slow-log drill passed because the leader read the delay that the drill had *configured*: it moved its leadership after
50 ms, before a 200 ms delay could have been observed. It now measures the age of its last published commit, and
`SlowLeaderTest` requires that nothing happens in the first 180 ms.

`SimulationTest` pinned nine seeds that had found bugs, but a seed repeats only on one commit. With the handshake answer and the
transfer after a slow lookup both removed, every test passed. The seeds are gone. Each fix has a directed test, and a mutation can
name a test as its detector; `scripts/mutate` requires that the test passes without the mutation and fails with it.

## Schema changes and retention

100,000 seeds had passed on a build with five wrong answers. The simulator had one schema, four functions and versions with
equal features, and no run lasted the 3 minutes after which retention rewrites a live segment.

Three ways to say what a new feature must contain were considered. Copying the product's recorded minimum event time would accept a
wrong one. Requiring all events ever written is false by design. The checker instead searches for *one* cutoff for each feature and
version that explains every answer, and that was outside the retention at `apply`. That needs nothing from the product, so it ran
unchanged before and after the fixes. Failing seeds of 200 on 85d098f, counted by the first broken invariant:

| fault | `OUTDATED_CATALOG` | `BACKFILL_RETENTION` | the default mix |
| --- | --- | --- | --- |
| an accepted event lacks a new field | 138 | 1 | 3 |
| replicas disagree, or lack retained values | 6 | 22 | 0 |
| `last(event_time)` expires | 11 | 29 | 16 |
| retention rewrites a segment without end | 0 | 12 | 0 |

The I/O errors found one more bug: a failed deletion of a moved replica's files was never retried.

## Limits

- A client detects a suspended node's lost time only if that incarnation has answered it before, and only to within a
  round trip and the drift since. `SUSPENDED_MACHINE` therefore reads through such a client, and allows 15 ms.
- A failed fsync stops the node, so it is simulated as a power loss. The simulated WAL never runs out of space; it
  stalls. Torn and corrupt WAL batches end recovery, and their detection is tested in `server`.
- Rows expire by the log's time. A node whose rows are at their limit refuses writes, so they do not expire by
  themselves.

## Long runs

Seeds 1 to 100,100 unless noted, in about 6 core-hours each:

| commit | result |
| --- | --- |
| f32c2b1 | No broken promise. About 50 seeds failed a progress check; the causes are above. |
| a04b746 | All passed, with 112 million acknowledgments and 45 million answers checked. |
| 399a940 | No broken promise. Seed 43277 failed a progress check; see above. |
| d888b16 | Seeds 1 to 100,200, with the larger backfills. No broken promise. Three failed a progress check, by the eviction above. |
| c89e128 | Seeds 1 to 100,200. All passed, with 141 million acknowledgments and 45 million answers checked. |
