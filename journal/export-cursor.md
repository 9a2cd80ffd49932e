# A cursor for exports

## Problem

Consecutive exports by `--from` miss every late event, since they select by event time.

## Choice: each partition's offset, and an event's first key

| option | why not |
| --- | --- |
| One log append time | It comes from each leader's clock, so a slow one can append below a time that an export has passed. |
| Offsets, and the records of all keys | An event's keys are in different partitions, so a cursor can fall between its copies. A rekey's copies would all look new. |

`ExportCursor` has each partition's offset. `--since` reads only each event's copy under its first key, so one offset decides which export has it.

- **Splits.** A child continues its parent's offsets. A scan that names a former partition count is refused, so a finished export's offsets precede the split.
- **Restores** reuse offsets. The cursor has the history id, and is refused once that is invalid.
- **A full export** reads all keys up to its cursor, so it can have an event whose first key gets it later. The next export omits the events that other keys had in the 4 minutes before that cursor.

## Limits

- An event that was only partly written at a full export appears twice if its resend has another time, comes after the next export, or its first attempt was over 4 minutes old.
- If a cursor falls between an event's copies, and its first key is erased before the next export, the event can be omitted or repeated.

`ExportCursorIntegrationTest` reproduces all of these but the 4 minutes. A match by id and log append time would recognize a resend with a new time. It was not built, since it would omit a backfill's distinct events with equal ids and fields.
