# Ending a rekey without a hold

## Problem

A rekey ended by [holding the stream's writes](bugs/added-keys/rekey-copy-follows-live-event.md) for its last copies. The hold took three metadata rounds, a scan and a write on slack, and a refresh of every client: 0.2 to 0.3 s on three quiet nodes, and up to 4 s.
An independent tester (a model) showed that adding a key failed live decisions at their default timeout of 1 s, in five of five runs. That breaks the promise that a replay refuses no live write.

The hold gave two things. No event lacked both a copy and a producer's record. And each copy preceded the producers' records, which decides ties, order caps, and which attempt of a changed resend counts.

## Options

None but the last was built. The others failed on paper.

| option | why not |
| --- | --- |
| A hold within 100 ms. | Its steps include a flush at each of three rounds, and a loaded shard may delay each by 100 ms. A limit only keeps a slow cluster from ending its rekey. |
| Producers write the key while the last copies run. | A tie is reversed, and a retry with a new time counts twice, at every rekey under load. |
| A source leader forwards each event before it acknowledges it. | The first forwarded event must wait for all earlier copies, which is the hold again. |
| A client writes the key after its first key's acknowledgment. | Clients of 0.4.0 do not. A busy first key always has an uncopied event. |
| The key's leader keeps the records in memory, and the copies make them durable. | A client of 0.4.0 reports `DUPLICATE` unless every record takes an offset. And the first key's record can arrive after the last copy, while the leader that held the other one is gone. |
| **The key's leader stages the records in its log.** | Chosen. |

## Decision

The invariant: every acknowledged event either has a copy, or a producer's record that is appended after all copies.

| phase | what holds from then on | it ends when |
| --- | --- | --- |
| `OFFERING` | Clients write the key, and leaders stage its records. Writes without it still pass. | 1 s has passed. A client that reads has then refreshed without a refusal. |
| `REQUIRING` | Leaders refuse a write without the key, and its client adds the record. | Two hosts of each partition have stored the phase, so every later leader knows it. |
| `COMPLETING` | The last pass copies each log through a proven offset. | Every partition reports that pass. |
| `RELEASING` | Leaders append their staged records, and then a marker. | Two hosts of each partition have stored the phase. |
| `CONFIRMING` | No leader stages. | Every leader has a proof, with no pending record before it. |

- A staged record has the stream id 0, so every reader of the log already skips it, and it needs no record kind. A seal omits it, so history keeps no trace.
- Its release passes the `Deduplicator` again, with the log append time and order cap of its staging. So a new leader may repeat a release, and erasures cover the same events.
- The last pass also copies events that producers wrote with the key. It waits 500 ms, since a copy that overtook the producer's record would make a first write a `DUPLICATE`.
- Backfills of the stream wait for the end, so a release handles only live records. So do live writes to a log with 8 MiB of pending records.
- A client's catalog gives the key the end time 1. Release 0.4.0 takes that for an ended rekey, and writes the key.

## What it costs

- A handover cannot be abandoned, since a client may hold the acknowledgment of a staged record while its first key's record is still under way. And pending records prevent seals.
  So if the last copies stall for 30 s, as when a partition loses its quorum at that moment, leaders release their records anyway. No event is lost, but a late copy can lose a tie or count beside its retry.
  Holding the stream's writes instead would turn one partition's outage into an outage of all.
- A staged event's result has the offset of its staged record, since its own does not exist yet. No view of that key is `READY` before the release. An independent tester (a model) noticed it, and the references now say so.
- The resend of a staged event is a `DUPLICATE` by its first key, but reports one added key.
- A cluster at feature level 4 still holds writes, since its nodes may run 0.4.0.

## Check

`RandomRekeyTest` passed 60 seeds of each of its three tests, with faults that begin in any phase. `scripts/mutate rekey-handover` removes each rule.
No test isolates the rule that a leader with pending records reports no proof in `CONFIRMING`. It matters only while a new leader loads its ids, since a release otherwise delays the proof itself.

The tester's load has 1,800 decisions with `write` and 2,700 other payments a second, on three nodes that share four CPUs. Each row is one run, and a key's rekey has about 43,000 decisions.

| build | failed decisions for two keys | late | slowest, ms |
| --- | --- | --- | --- |
| The first with a handover | 5,276; 0 | 7,982; 1,104 | 1,065; 244 |
| With the sealable mark cached | 0; 0 | 687; 188 | 169; 156 |

The first build refused reads for 5 s. I guessed that the new branches had deoptimized the write path, since only the first key failed. An allocation profile showed otherwise: each housekeeping step
decoded all unsealed entries, to find the mark before the first staged record. That was 87% of the nodes' allocations. The simulator could not show it, since its CPU time is free.

So no write fails, but 0.4 to 1.6% of the decisions are late, against a target of 0.01%. In the same run, 0.1% were late beside the replay of a view. For the first key, two thirds of them fell in the first 8 s, while history was copied and its code was compiled.

The Java client of 0.4.0 wrote 137 events of one time through a handover, with all in order under the new key, and the slowest write in 65 ms (`scripts/compatibility/check-released-clients`).
