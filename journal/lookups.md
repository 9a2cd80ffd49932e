# Lookups

## Problem

"Fuel payments of this card in the last hour" needs the merchant's category in the payment. In 0.4.0 each producer had to join it, and a Kafka topic's could not.

## Choice: the client fills a field before it divides the event

| option | why not |
| --- | --- |
| Join when a view folds the event | Replicas fold at different times, so they would differ. A replay would need every past row of the table. |
| Join in each key's leader | An event's keys have different leaders, which would store different values. A leader would also wait for another partition while it orders writes. |
| Join at read time | A card's window would need a read for each of its merchants. |
| A copy of each table in each client | Memory follows the table, and the copy needs a freshness proof of its own. |

HTTP, the Kafka port, topics and applications all write through the Java client. `LookupGate` holds a write there until `LookupTask` has its values, which `LookupValues` puts into every key's record.
The stored event is then an ordinary one. No log or segment format changes, and the catalog gains field 2 of `StreamExtensions`.

- **Reads** are `latest`, with no cache, so a row that was acknowledged before an event was sent is found. Concurrent writes share a batch for each view, with each key once. A decision reads alone, so that another key's stalled partition cannot delay it.
- **Order.** A held write delays only its producer's later writes that share a key. One queue for all would let one stalled row stop a node's whole Kafka port.
- **Keys.** The client has no SQL compiler, and must not gain one. `KeyTranslator` turns a subset of SQL into postfix steps, which share `Utf8Strings` with the compiled expressions.
- **Failure** is a stored fact. `NAME_failed` is false after a lookup, true after a failed one, and null if none was made. An expression that reads a failed field has an evaluation error, so the existing `incomplete_features` marks exactly the affected windows.
- **An outdated client** leaves that field null, so the leader refuses its live write (`WriteGuard`). A current client then refreshes its catalog, and passes its unacknowledged records through the gate again.
- **One meaning for each field.** A lookup fills only a new field, and can be removed but not changed. Otherwise history would hold two meanings that nothing tells apart.

## Found by an independent tester (a model)

| find | fix |
| --- | --- |
| A batch of large rows exceeded the limit of one read, and every lookup in it was stored as failed. | A refused batch is split in halves. |
| Retries for one stalled partition filled the shared batches, so other writes took 290 ms, not 8. | A partition whose read has failed gets its own queue. |
| An incomplete feature was copied with no mark. | The lookup fails. |
| A table's key field gave the event's own card back, which an erasure missed. | `apply` refuses it. |
| A new table's initial load held all writes of a live stream. | `apply` needs `--force`. |

## Cost

`bench --decide --replay-rate 0` ran the payments of `lookups.yaml` with their lookup, and with the category sent instead, on a busy host. Each row is one run of each, of 15 s after a warm-up.

| build | CPUs; payments a second | cores of nodes and generator, without and with | a decision's median in ms, without and with |
| --- | --- | --- | --- |
| A batch for each poll | 6; 4,500 | 2.60 and 3.61 | 13.9 and 19.4 |
| Batches four round trips apart | 6; 4,500 | 3.04 and 2.96 | 9.4 and 9.7 |
| The same | 3; 1,350 | 2.20 and 2.19; a further run without had 2.12 | 8.0 and 12.3; that run had 5.0 |

Producers sent about one key in each batch, so each lookup cost its own frames. With the linger, the CPU time is within the noise, which is large: a paced loop spends whatever time it has.
A decision's median misses the target of 2 ms when the nodes are paced, since its `latest` read waits for a poll of the other voters. On idle nodes it was 0.2 ms.
A plain `FRESH` read would save that poll. It was declined, since a payment right after a row's update could then get the old row.

[Three later rounds](../docs/benchmarks.md#tables-lookups-and-references) added 5.6 to 11 ms, and showed that the poll is the smaller part. A lookup itself took 2.1 ms.
In one run with `session` reads it took 0.7 ms, but the decision still took 13.7 ms, against 12.1 with `latest` and 6.5 without a lookup. So a leader's lease or a wait after each row's write was not built.

In a profile, lookups were about 13% of a loop: 6.4% for the polls' answers and the reads that they release, 2.4% for starting polls, and the rest for requests. The loops' load was then about 0.52, with an interval of 24 or 48 ms.
The [interval](pacing-interval.md) doubles for each 0.06 of load, and a decision with `write` waits for about three flushes at a sixth of it. What stands in the way is thus that step: any 13% of further work costs as much.

## Beside other features

| feature | meaning |
| --- | --- |
| Replay, training sets, added keys, splits, restores | They read or copy the stored value, and look nothing up. A restored topic's later records are looked up again, so it [waits for the operator](bugs/backup-and-restore/restored-topic-looks-up-lost-rows.md). |
| Backfill | It takes both fields from its input. Today's row would leak the future into old events. |
| Resends | The first copy wins. `FieldHasher` omits both fields, so another value is no conflict. If a first attempt reached only some keys, and the row changed before the application's resend, the keys keep different values. |
| Erasure | A looked-up value is part of its event, and goes with it. `LookupCheck` refuses a source that can hold an entity's key. Other values of an erased row stay in the events that copied them. |
| Freshness | A topic's event is unacknowledged while it waits, so its stream's bound grows. A lookup of that stream's own view would then wait for itself, and `apply` refuses it. |

`LookupTest` has the scenarios. Two runs of `lookups.yaml` with `--decide` had four faults each: a crash or an emptied disk, a pause, a cut and a slow stage. They compared 53,273 answers with the oracle and 8,823 training rows with their decisions, and found no violation.
A later run with all five faults and 15 promotions checked 159,790 answers, the values of 9,332, and 429 training rows. It found none either.
