# The WAL could outgrow the disk's reserve

**Found by** a review. A unit test reproduces it.

**Symptom.** While one group kept 4 MiB unsealed and others went on, the WAL grew to 1 GiB, twice the default `disk_reserve`. Nearly all of it was compacted entries.
With the reserve used up, nothing is sealed, so that group never released its file.

**Cause.** The distance after which `SharedWal` copies a group forward ignored the free space.

**Fix.** The distance is at most the free space above the reserve, but at least 64 MiB plus 1.25 times the node's unsealed entries. Below their size, the copies would make each other due.
With the default heap of an 8 GiB machine, that is at most 340 MiB.

**Cost.** With under 1 GiB free, unsealed entries are copied more often.

**Limit.** Unsealed entries alone can reach 512 MiB on a heap of 5.6 GiB or more. If they fill the disk, the node [refuses writes](preallocated-wal-hides-full-disk.md) and loses nothing.

**Test.** `SharedWalTest#keepsCompactedEntriesOutOfTheDiskReserve`.
