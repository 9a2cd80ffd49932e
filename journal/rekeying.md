# Rekeying

## Problem

Producers [fan out](fan-out-not-shuffle.md), so a key that was added later had no history. A user had to define a new stream, change every producer and import everything again.

## Decision

One invariant: an event's record for its first key is either at or below its partition's *end offset*, or its writer also writes the new key.
The cluster copies the first kind, and deduplication removes the overlap.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who writes the key for an outdated client? | The client. Leaders refuse its fingerprint, on arrival and again before the append, and it adds a record to the pending write. | Leaders that forward records are the shuffle again, and would have to go on for ever. |
| What is the end offset? | The leader's first proven offset after the start. The start waits until all but one host of each partition have stored the key, so every later leader learns of it. | A marker needs a new log entry. The leader's last offset is too low on a deposed leader. |
| Where does the job run? | On each partition's leader, through a client: a scan, then backfill writes. Both already run on slack. | In the command, it would stop with the operator's terminal. |
| What is a checkpoint? | Three numbers for each partition in the catalog, merged by maximum or minimum. Two nodes may copy one range at once. | Scan positions are unbounded, and cannot be merged. Slices of event time put a young stream in one slice. |
| When may a replica answer? | After a proof later than the moment at which it learned of the end. | `READY` alone: an index 1.5 s behind would give a fresh answer without month-old events. |

## Resends with a new time

A live resend within 2 minutes counts once with any time. If it comes after the `apply`, the new key has only that time, which no backfill write matches.
Waiting 2 minutes would delay even the smallest rekey. So `RekeyResends` writes events whose window is open as live events, and first searches the new key for the times of their aliases.

At first, aliases were not copied, so a duplicate with another time counted twice if it was sent again after the `apply`. Copying them alone would miss a resend that arrives
before they do. So an event with an alias takes the same search, and an alias-only write then stores its other times. A Bloom filter of each partition's aliases selects those events.
Two plain live writes would usually leave the alias too, but would store a second event if only the first committed, and the range was repeated 2 minutes later.

## Declared sources

A pending write that was encoded without the new key holds only its other keys' partitions. Earlier reports have already passed it in the new key's partition, and claims never
decrease, so no client can repair that. A view of an added key therefore takes a source's oldest partition. One stalled partition then makes all of its keys stale.

## Wrong guesses

- A backup's metadata seemed never to be newer than its logs. It can be, so a restore repeats a rekey that ended after the backup began.
- `--event-id-from` inferred a field's age from the keys, and hashed an empty key as null. A new key would have changed the ids of a repeated import.
- `minOffset` first went into the middle of a scan query, which earlier nodes read as `maxOffset`, and answered with no rows.

## Check

`RandomRekeyTest` passed 120 seeds, and `scripts/mutate rekey` detects all 12 removed rules.
The `rekey` drill ran with three nodes and its producer on two shared CPUs, over 1.5 million events beside 500 a second. A key took 79 s, and 89 s with a
killed node and then a full stop. All 24,997 keys equalled the recomputation.
With no producer and with TLS, a key took 36 s, and the import of the same events 35 s. Each figure is one run, and the effect on live latency is not measured.
