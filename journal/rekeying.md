# Rekeying

## Problem

Producers [fan out](fan-out-not-shuffle.md), so a key that was added later had no history. A user had to define a new stream, change every producer and import everything again.

## Decision

From feature level 5, [a handover](ending-a-rekey-without-a-hold.md) replaces the hold.

One invariant: an event is either stored under its first key before the stream's writes are held, or its writer also writes the new key.
The cluster copies the first kind, and deduplication removes the overlap. Producers at first wrote the key from the `apply` on, which [misordered events](bugs/added-keys/rekey-copy-follows-live-event.md).

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who writes the key for an outdated client? | The client. Leaders refuse its fingerprint, on arrival and again before the append, and it adds a record to the pending write. | Leaders that forward records are the shuffle again, and would have to go on for ever. |
| What is the last offset? | The leader's first proven offset after all but one host of each partition have stored the hold, so every later leader learns of it. | A marker needs a new log entry. The leader's last offset is too low on a deposed leader. |
| When do writes wait? | Once a pass over each partition's newest events takes under half of the hold's timeout. A hold that times out is repeated later. | Leaders cannot end a hold alone, since the metadata leader may have ended the rekey. |
| Where does the job run? | On each partition's leader, through a client: a scan, then backfill writes. Both already run on slack. | In the command, it would stop with the operator's terminal. |
| What is a checkpoint? | Three numbers for each partition in the catalog, merged by maximum or minimum. Two nodes may copy one range at once. | Scan positions are unbounded, and cannot be merged. Slices of event time put a young stream in one slice. |
| When may a replica answer? | After a proof later than the moment at which it learned of the end. | `READY` alone: an index 1.5 s behind would give a fresh answer without month-old events. |

## Resends with a new time

A copy has its original's resend window, and aliases are copied too. At first they were not, so a duplicate with another time counted twice if it was sent again.

After a restore, or the upgrade of a running rekey, the new key may have only an event's resend. So `RekeyResends` searches it for the times of the event's aliases.
A Bloom filter of each partition's aliases selects those events.

## Declared sources

A pending write that was encoded without the new key holds only its other keys' partitions. Earlier reports have already passed it in the new key's partition, and claims never
decrease, so no client can repair that. A view of an added key therefore takes the oldest partition of each report that [does not state that key](bugs/added-keys/stalled-partition-stales-added-key.md).

## Wrong guesses

- A backup's metadata seemed never to be newer than its logs. It can be, so a restore repeats a rekey that ended after the backup began.
- `--event-id-from` inferred a field's age from the keys, and hashed an empty key as null. A new key would have changed the ids of a repeated import.
- `minOffset` first went into the middle of a scan query, which earlier nodes read as `maxOffset`, and answered with no rows.

## Check

`RandomRekeyTest` passed 39 seeds, and `scripts/mutate rekey` detects all 37 removed rules. A rekey that 73fdad9d had 41% done started again after the upgrade, and had all 52,000 events once.
The `rekey` drill ran with three nodes and its producers on three shared CPUs, over 1.5 million events beside 500 a second. A key took 33 s, with a slowest write of 0.18 s, and 85 s with a
killed node and then a full stop. All 24,997 keys equalled the recomputation, and ties followed the order of the writes. Each figure is one run.
