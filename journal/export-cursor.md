# A cursor for exports

## Problem

Consecutive exports by `--from` miss every late event, since they select by event time.

## Choice: each partition's offset, and an event's first stored copy

| option | why not |
| --- | --- |
| One log append time | It comes from each leader's clock, so a slow one can append below a time that an export has passed. |
| Offsets, and only the copy under an event's first key | Built first. A full export reads all keys, so the two rules disagreed on a partial write, and it was repeated. An erasure changed which key is first, so it could be omitted too. |
| A list of the partly written events in the cursor | Offsets are fetched over up to seconds, so at 300,000 events/s it would exceed a command line. |

`ExportCursor` has each partition's offset. An event belongs to the first export at whose cursor any key had it. `NewEvents` reads all keys between two cursors.
For the few events that lack a copy in that range, it searches their keys below the earlier cursor: by id and time, and in the last 4 minutes by id and fields, for a resend with a new time.

- **Splits.** A child continues its parent's offsets. A scan that names a former partition count is refused, so a finished export's offsets precede the split.
- **Restores** reuse offsets. The cursor has the history id, and is refused once that is invalid.
- **Version 1** cursors of an incremental export covered only each event's first key, so after one, only an earlier copy under that key counts as exported.
- **Backfills** count as accepted when they are stored, and a replay changes no event.
- **Added keys.** A rekey's copies have new offsets and old log append times, so a filter skips most of them, and the search finds the rest.

## Erasures

If every key that had an event at a cursor is erased before the next export, its other copies look new. The erasure removes the only evidence in the cluster, and the opposite rule, the last copy, would omit the event instead.
So a cursor of version 3 lists each `MissingCopy`: 56 bits of a hash of the id, the time and the key that lacked the event. An entry stays until its copy arrives, or for a day. It names the key, since ids are unique only within one.

**What remains.** The number of partly written events has no limit, and a command's argument has 128 KiB. The cursor keeps the newest 4,096 missing copies, in about 50 KB. A key that is added later is not in the list either,
and a rekey's copy has only a rounded time, so an event of the minute before the cursor is ambiguous. Both cases repeat the event, and never omit it.

Not built: cutting timely events by their event time, with a second list of offsets from seconds later. It would keep the list short at any rate, but delays each export, and late events would still need the list.
