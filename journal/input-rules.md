# One set of input rules

HTTP, CSV and Parquet each had their own conversions. `amountMinor` and a nested object were acknowledged and ignored over
HTTP, an empty key was one shared key there but null in CSV, a CSV key of `4711.0` became a new key, and a Parquet
`DECIMAL` of 2^53 + 1 was rounded. The stored copy of an event wins, so none of these could be corrected afterwards.

## Where the rules live

| option | result |
| --- | --- |
| In each parser | It is how the faults arose. |
| In the JSON parser, with the schema | The Java client's maps bypass it. A number parsed under an outdated catalog has also lost its digits when a newer catalog gives it a field. |
| In the client's encoder | Chosen. Parsers only produce lossless values, and an unquoted fraction stays text. File headers go through the same name matching, once a file. |

CSV keeps one layer of its own, for what JSON cannot have: decimal commas, `yes`, units and null markers.

An inexact match is provisional, like an unknown field, because a newer catalog may have a field of exactly that name.

## What an import added

The importer counted `DUPLICATE` as already present. That was wrong for its own resends, and for a row that was new for
one of its keys.

- Reporting a resend as `ACCEPTED` was rejected: that status promises the event's exact offset.
- A batch id in each record would be exact, but costs bytes in the log and in the id table.
- Chosen: the leader returns the stored copy's age. A duplicate is the batch's own if an earlier attempt may have
  committed, the copy is no older than the batch, and the batch does not hold the record twice. The age can be 1 s too low,
  so a copy stored within a second before a batch that is then resent counts as added.
- That window was thought to need a fault. But a new client's first attempt is often only redirected, and an integration
  test then counted a copy from just before as added. A redirect now has its own error code, and is no such attempt.

## Testing with variants

A CSV and a JSON Lines sample were imported, and then 99 variants of them. A misread value then shows as a conflict,
which is stricter than comparing features. 52 gave the same events, and 3 were empty files. 39 had a changed or invalid
value, and were reported by line. Five had the same content but did not match:

| variant | decision |
| --- | --- |
| `-5E+00` in a `long` | Now accepted: scientific notation is refused only if it implies digits that it does not show. |
| Every cell quoted | `""` is the empty string by contract. `--null-value ''` reads it as null. |
| Spaces around a value | Kept, with a warning. |
| Unicode NFD, in both formats | Kept. Normalizing would change stored keys. |
