# Tables

## Problem

A fraud model needs a merchant's category, BIN tables and block lists. In 0.4.0 they were streams with a retention of `36500d` and a `last` for each column.
A trial as a new user (by a model) found that this gives wrong answers that are `FRESH`: a tombstone left a key blocked, an update 50 ms after its row was dropped as a
duplicate, a row older than the retention was skipped, and an added column was null in old rows. Disk use followed the updates.

## Choice: a stream and a view, with their own order

A table is a stream with one key (`TableSchema`), and a view of the same name. Replication, bounds, sessions, splits, backups, index nodes and erasure therefore need no new rule.
Three things are new: the order of a key's records, the row's encoding, and compaction.

### Order

| option | why not |
| --- | --- |
| `last` by event time, with the client's clock | Two writers' clocks differ by milliseconds, so the last accepted row can lose. |
| Future-dated records, which `last` orders by acceptance | A backfill row then follows event times, so a load could replace a newer row. Each field also stores its own rank. |
| Log order, with event ids against a topic that is read again | Compaction deletes the copy that shows a duplicate. The old record then returns, and its successor is the one that counts as a duplicate. |
| The Kafka offset alone | After a topic gains partitions or is created again, a key's new records have low offsets, and lose forever. |
| The offset in one Kafka partition, and the time across them, as one comparison | It is not transitive, so a fold of compacted history differs from one of all records. |

`RowOrder` keeps a winner for each *source*, and the row is the winner that was written last. A source is one Kafka partition, or all direct writes and loads, or the version field.
Within a source the order is total: the offset, the version, or the log append time. A load's rows have the time at which it began. So the state is a maximum for each source, a repeated
record changes nothing, and any record that is not a winner can be deleted at any time, by each replica on its own. Nearly every key has one source.

A direct write is the only kind that a repetition would change, so it has an event id. Compaction keeps every record for 3 minutes, and a direct write that the log accepts over 150 s after its encoding has no effect.
The fold decides that from the stored times, and the client reports it as `REJECTED`. A refusal by the leader was the alternative, but it fails a whole batch, with other streams' events.

A tombstone has no version, so `apply` refuses `topic` beside `version_field`.

### Rows

A row is one opaque entry for each source (`TableRows`): the order, and the tagged values as the record has them. `AnswerComposer` splits it into the view's features, and pads it with nulls.
An added field thus needs no replay. It only replaces the view's definition, by which clients decode answers, and the new one shares the old one's group.
A view with a `last` for each field would have needed a replay and an automatic promotion, and reads would have lacked the field meanwhile.

The stream's records keep one column for each field, so history compresses as for events, and leaders check types. Three internal fields precede them, so that the table's own can grow.

### Compaction

A table's records share segments with all other streams. Every rewrite drops the records that its inputs supersede. That alone fails once segments have their final size, so `TableCompaction` also rewrites a segment
against all later ones, if tables have a quarter of its records and a third of a table's records have arrived since. The first condition keeps a small table from causing rewrites of payments, and the second makes the total work linear.
The summary's field 3 records how far that has gone.

A deleted key keeps its deletion, of about 20 bytes. It hides older segments' rows, a running load's, lower versions, and a topic's earlier records. Dropping it needs a rule for each of those, and no new format.

An erased record supersedes nothing. Otherwise an erased version 9 would remove a version 3 that was written after the erasure, on some replicas only.

## Beside other features

| feature | meaning |
| --- | --- |
| Replay | A table has no versions. Its rows are rebuilt from compacted history only for an erasure or a repair. |
| Backfill | `table load` is one. `backfill` refuses a table. |
| Training sets, `explain`, `export`, `compare` | Refused, since compaction deletes past rows. A lookup stores the value that an event saw. |
| Erasure | With `entity`, the row's records are that key's events. A topic's record has its Kafka time, so the erasure covers it when it is read again. The cluster therefore keeps its erasures' hashes while such a table has a topic. |
| Added keys | A table has one key. |
| Splits, restores | As for a stream. Only records that are 3 minutes old supersede, so a restore to a recent point lacks no winner. |

`TableTest` has a scenario for each.

## A tombstone that Kafka removes unread

A table's reader skips compacted offsets, since a later record normally supersedes them. A removed tombstone leaves the same gap and no later record, so its row stayed `FRESH`.
Each position has a time before which Kafka acknowledged no unread record. `TombstoneCheck` reports a gap as a loss if that time is at least `delete.retention.ms` ago. It asks for the setting only at a gap.
An initial load has no such time, and counts from 15 s after its start. Without that margin, a topic with a retention of milliseconds could never be loaded. A cleaner with a shorter backoff could defeat it.

Repairing the table would be better than stopping it. That needs a list of the table's keys, to compare with the topic's, and no scan yields one yet.

## Clients of 0.4.0

They cannot skip anything inside the catalog, so `StreamExtensions` is an optional field of the routing response. To them a table is a stream whose events lack `$id`, and a view with a feature `$exists`.

## Load

`table load` wrote 10,000,000 CSV rows in 53 s, in each of two runs. Three nodes with 60 partitions and the command shared 6 CPUs of a busy host. The nodes used 198 s of CPU in all, and the command 91 s. Each node then had 479 MB on disk.

A later build took 60 s, and over 90 s beside another cluster's syncs on its disk. A quarter of the command's CPU time went into checking each row for a repeated header, which a stream's rows skip by their time cell.
With plain loops and an early end, that check takes an eighth. The command then used 74 to 78 s, and the load took 53 to 56 s. That build had other changes too.
