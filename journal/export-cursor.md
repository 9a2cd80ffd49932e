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
- **Added keys.** A rekey's copies have new offsets and old log append times, so a filter skips most of them, and the search finds the rest.

## Open bug

If every key that had an event at a cursor is erased before the next export, its other copies look new, and it is repeated. The erasure removes the only evidence, and only the declined list could replace that.
The opposite rule, the last copy, would omit the event instead. `ExportCursorIntegrationTest` reproduces it.
