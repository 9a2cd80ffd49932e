# A node with a full disk could not be drained during an erasure

**Found by** an independent tester (a model), as a regression of [the wait for former replicas](erasure-ignores-former-replicas.md).

**Symptom.** The node's replicas moved, but it stayed `DRAINING`, and the erasure `PURGING`: "the disk lacks space for a new WAL".

**Cause.** A purge fills the WAL's files with padding, and then deletes them. It waited for free space, and a WAL without groups released no file before the purge's end.

**Fix.** On a full disk, a WAL without groups writes the padding anyway, and releases each file as soon as a batch starts in the next. One file's space is then enough.
The purge still ends only once its last batch is durable.

**Limit.** Another program can take the freed space first.

**Test.** `FullWalPurgeTest`; `scripts/mutate empty-wal-is-purged-on-a-full-disk empty-wal-frees-files-for-its-purge`.
