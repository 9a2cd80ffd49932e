# Stored events never change

**Problem.** Four known issues had two causes. A live event could replace its whole-second backfill row, in three of ten functions, so a row needed the
values that such a *correction* might uncover. And the order of a future-dated event depended on the feature level. An independent tester (a model) also found a
`source_time` up to 100 ms before its request, since that field encoded the order too.

**Decision.**

| rule | replaces |
| --- | --- |
| The first stored copy wins, with its time. A later live copy is an alias. | `TimeCorrections`, `FirstCandidates`, `TruncatedEvent`, id hashes in rows, and event ids in replays. |
| A whole second matches any time in that second, for every kind of copy. | A rule for each pair of kinds, under which two imports of one event counted twice. |
| An entry has the true source time and an order cap. A segment has the cap in the high bits of its source time column. | A backdated source time, and one for each record in acknowledgments. |
| A new leader reads its keys' caps from the last 100 ms of its log. | One cap for the partition after each election. |

A client can now recompute the order from its acknowledgments, as `OrderTimeTest` does. A new leader [waits](bugs/duplicates-and-order/new-leader-orders-event-late.md) for the caps of sealed records.

| option | why not |
| --- | --- |
| Refuse events over 1 s ahead. | Those are ordinary payments. |
| Make the second part of an event's identity. | Two events with one id, at .100 and .200, would become duplicates. |
| Hash a recent row by its second. | 1,000 rows with one id would share a probe sequence, which has [stalled nodes](bugs/memory-and-overload/repeated-backfill-id-stalls-nodes.md). Buckets of 20 ms cost a whole-second row 50 probes, and only within the range of rows that had milliseconds. |
| Decide on arrival whether an event is future-dated. | Built first. The order then depended on a time that no acknowledgment has. |

**Cost.** A live event no longer refines its row's time. A whole-second row makes all later events of its key, id and second duplicates.

## The migration

No log entry or segment is rewritten: a stored correction is decoded as an alias.

The first guess was that this needs no state. But retention may have kept only a correction, and deleted its row and an event between the two. Another
replica may still have all three. The same holds for a [future-dated event of level 1](bugs/views-and-catalog/rebuild-differs-after-finalization.md). So the first metadata leader commits each stream's horizon,
which bounds what any replica has deleted, as its `LegacyOrder`. Earlier records keep the served order in folds and in retention, and a rebuild equals the stored rows.

`BaseMigrationTask` finds the affected keys in the sections that have a capped record or an alias, and in the rows that no longer decode. It refolds them from the blocks that can hold them.

| option | why not |
| --- | --- |
| Delete each corrected row, and keep its correction. | It joins records across segments and uncommitted entries, rewrites history, and contradicts the new rule. |
| Raise the row version, and rebuild everything. | An outage as long as a replay of all groups, even for a cluster with no such record. |
| Give the groups new ids, and replay in the background. | The old groups would need the correction code until then. |
| Take each replica's own purge time as the limit. | Replicas would differ for good. |

If the horizon has risen before a replica starts its migration, retention may have deleted a correction that a windowless `last` still holds. That replica rebuilds the group, or copies a peer's base.

**A refuted lead.** A rebuild loses no expired value that a migrated base had. Each earlier release kept a key's newest record in each segment by the order that it served, and the `LegacyOrder` keeps that order.
On three processes, 0.1.0 and 0.2.0 each took backfill rows, their live copies, and future-dated events for 300 keys, and purged them. Two windowless `last` features were equal before the upgrade, after it, and after `apply --rebuild`.

Until the `LegacyOrder` is committed, a node opens no group, and two places assumed that it had. An index node with an inactive `READY` version halted in its first report,
which an independent tester (a model) found; a running replay was suspected first. And a replica without views counted as ready. No archive has index nodes, and the
simulator creates only migrated catalogs, so `PendingCatalogMigrationTest` rewrites a stopped node's catalog.

**Tests.** `EventCopyTest`, `AliasFoldTest` and `OrderTimeTest`. `BaseMigrationTest` restarts from the disk after every slice. `DataCompatibilityTest` compares real archives with a model,
and kills all nodes during the migration. `scripts/mutate aliases order migration` removes each rule.
