# Erasing a key

**Problem.** A key is in WALs, segments, bases, index copies and objects, also inside other entities' records and rows. Reads must be empty at once, later events must count, and 10,000 erasures a day must share their cost.

An erasure is a catalog entry, and whether it covers a record is a pure function of the two (`RecordEraser`). Appends, seals, rewrites, projections and scans all use that function.
The catalog's propagation rule already keeps a node that lacks a command from proving a later bound.

## Reads before the batch

| option | verdict |
| --- | --- |
| A marker record that clears the row (the first design) | `group_by` gives a key any number of rows, and the folds of history reorder records. Every fold would change. |
| Later events under another row key | Replicas learn the catalog at different offsets, so they would disagree, unless the record has that key for ever. |
| Refold the key in the base | All replicas would leave the live path together, every 9 s. |
| **Fold the key's later records for each read** | No state and no format. An index node asks its feeder. Other reads pay one SHA-256 while an erasure is pending. |

## A batch

1. It starts once no leader can append without its erasures.
2. Each segment records the last erasure that it has applied, and is rewritten if that is too low. A leader also reads the footers of objects with other boundaries, and replaces those.
3. Each group is replaced as in a regrouping. A new group folds only rewritten segments, so an old disk cannot bring the key back.
4. Every replica and index copy reports that its WAL, replaced segments and old bases are gone, and each leader that the objects are.

Ids are cluster times, not counts: a restored cluster may meet a segment that the original rewrote later, and a count would make it skip new erasures.
A restored cluster's metadata leader imports `erasures/`. Doing that in `restore` would give nodes different metadata if an erasure came between their commands.

## Resends with a later time

An erasure covered records by time alone, and the batch deleted the records that duplicate detection needs. So a resend from a fast clock, or a retry with a new time, stored the key again.

| option | verdict |
| --- | --- |
| Cover 5 more minutes of event time | It drops later events. |
| Tombstone records, or hashes in segment summaries | Another entity's partition that lacks the event cannot know it. A split needs the key to route a tombstone. An alias can be rewritten before its event. |
| **Hashed event ids in the catalog** | `RecordEraser` stays a pure function of a record and the catalog, so replicas, snapshots, splits and rekeys need nothing new. |

Until the batch, the records themselves catch resends. Before it starts, each leader scans for the erased events that are future-dated, were retried with a new time, or are still in their resend window (`ErasedIdSelector`).
The ids also go to the object store, for a restore from a backup that lacks the events. A daily batch adds almost none. An urgent one adds the key's last 130 s,
and for 7 minutes each live record costs a SHA-256 for each key. Above 100,000 ids in a partition, it waits for the windows to end, and then reports them in pages.

An independent tester (a model) found two gaps:

- A leader dropped a covered record without a trace, so its retry with a later time counted. The log now takes an alias with hashes of the key and the id (`MaskedAliases`).
  Its key names the partition, so it follows a split. Once a partition's `RecentIds` has seen one, each live record costs a SHA-256; that is not measured.
  Under other entities, a conflict's alias gets the surrogate, since its stored copy may have it. A real conflict of that key's later events is then reported only by the key's own partition.
  A first version stored the alias with its key until the batch, and afterwards only in the leader's memory. A rekey copied it in place of the event, and a new leader counted the retry.
- A future-dated event can reach its keys' partitions on both sides of the erasure. Exports and rekeys then lost or repeated it, since they read it from its first key alone.
  The next key now also yields an erased key's later events, and the reader removes the copy.

The restore test found a second bug. Applying a catalog delta numbered its erasures anew, so imported ones got their original times as ids.
A segment that the original had rewritten later would then have counted as erased.

## Runs on processes

Three nodes with a `file://` store took about 100 checked events a second, a fifth of them future-dated. Batches ran beside kills, before and during a split, and with a Kafka topic (10 events a second) that was then read again.
All answers, the export and the training set were exact, every resend was a `DUPLICATE`, and no decoded file had an erased key.

## Many keys

One key was one metadata command, and a cluster ran about 40 a second. A command now has many keys, from an array, a file, or the requests that reached a node during its previous command.
They are shared at the node and not at the metadata leader, whose queue and list of outcomes are bounded. An invalid key fails the whole command, so the node then bisects it, and only that key's request fails.
On six CPUs, 128 concurrent requests now reach 321 a second with no failure, and 16 reach 41.

- The erasures of a command have one time. A folded row took every erasure with its own time for one of its key, so another key's erased retry hid a later event with the same id. It now compares keys.
- Ids are consecutive, so they lead cluster time by a millisecond for each key. Until the time has caught up, each live record is checked against the erasures. The command's 1,000 keys a request keep that to seconds. The leader [compared those ids with times](bugs/erasure/bulk-erasure-is-partial.md).

A file of 100,000 keys beside live load took 77 s on three CPUs, generator included. Its profile showed what any cluster with that many erasures would pay:

| cost, in % of the event loops | cause | change |
| --- | --- | --- |
| 11 | A binary search through 100,000 objects, for each read and checked record | `ErasureList` interpolates in an array of hashes. |
| 4, in one stall | Every replica scanned all erasures at the end of a batch. | It has each entity's erasures in the order of their ids. |
| 2 | Every client's delta scanned them too. | The same. |

An independent tester (a model) then found that a reference compared each copied key with every surrogate, so 2,000 chargebacks timed out. The list now sorts its surrogates on demand.

## Open costs

Not measured: a batch at full scale, which is one replay plus a rewrite of all history, and a catalog with 350,000 erasures. Each node writes its whole metadata for every change, by estimate 16 MB then.

## An erased first key

Exports and rekeys take each event from its first key that is not null. A surrogate is not null, so they omitted the events that stay under other entities.
An independent tester (a model) found that by reading. A scan now skips a key that has a surrogate.

## Invalid Kafka records

A leader read the key fields of an invalid record as if it had the stream's schema, and halted. An independent tester (a model) found that.
Such records are now masked only in segments: a search of every substring would stall the event loop.

An erasure between two scans of an export moved events from one first key to the next, so they were repeated or lost, and a resumed export kept the key.
A command now applies the erasures from before its start. Restarting it at each erasure would never end at 10,000 a day, so only a batch does, and a resume after any erasure.
