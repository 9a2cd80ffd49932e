# An outdated node served the former catalog as fresh

Found by an independent tester (a model). A review suspected the lost writes, and a directed simulation confirmed them.

## How it showed

A node was cut off during `promote`, `drop` or an `apply` that added a source. On its return it answered `latest` reads with the
former version or deleted events, as `FRESH`. Two nodes that were cut off together did so for as long as the cut lasted, and the
commands still returned 200. An outdated leader also acknowledged events under a dropped stream's id, where no view reads them.

## Cause

A proof instant covered the log but not the catalog. Only `apply` waited for a majority of each partition, and only writes with an
unknown property checked the leader's catalog.

## Fix

Every command that changes the catalog succeeds only once at most one host of each partition lacks it on disk. Each frame names
its sender's metadata version, so any round trip with a majority reveals such a command. No metadata leader takes part.

| place | rule |
| --- | --- |
| `PartitionLog`, `IndexCopy` | A proof instant is not published while a frame since then names newer metadata. Offsets still advance. |
| `CommitPoller` | A poll releases no read under the same condition, since it bypasses proofs. |
| `ReadQueue` | `UNKNOWN_VIEW` and `VIEW_NOT_READY` need the proof that a fresh answer would. |
| `WriteQueue` | An acknowledgment waits for the named metadata, and then checks for dropped streams. The commit is the round trip. A write of only duplicates has none, and waits for a proof. |
| `FetchBackoff` | Bounds now wait for a fetch, so a peer that can only send must not take every request. |

A lease from the metadata leader was rejected, since reads would stop without one.

## Cost

- `promote`, `drop` and the replay commands return 503 while two replicas of a partition are unreachable or cannot write. They are
  still committed, so a `drop` still frees a full disk. `DurableApplyTest` expected that `drop` to succeed at once; it now
  expects the effect at once, and the success after the write.
- After a change of the metadata, a node's bounds and acknowledgments wait until it has the change.
- A write of only duplicates takes one round trip.

[A replica that returns with an older disk](../status-and-commands/older-disk-loses-command.md) needed a further rule.

## Tests

The simulator's `MISSED_COMMANDS` failed 7 of 40 seeds before the fix. `MissedCommandTest` has a case for each rule, and
`scripts/mutate missed-commands` removes them. Its first version reconnected a node and read at once, but the metadata always
arrived before an index copy's proof or a poll, so two mutants survived. It now delays the links of a node that stays connected.
