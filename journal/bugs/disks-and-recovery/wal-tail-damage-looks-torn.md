# Damage to the end of the WAL looked like a torn write

**Found by** a review. `DiskWalTest` reproduced it.

**Symptom.** If damage reached from a synced fragment through the last one, recovery created no `wal/damaged`. `recover --trust-disk` then
succeeded, and would lose the events that only this node and the missing one had.

**Cause.** Nothing outside the fragments said how far the WAL had been synced.

**Fix.** After each sync, and before its acknowledgments, the writer stores the position in the second sector of `wal/start`. A WAL that ends before
that position is damaged. c74e9a4 reads only the first sector, and after a rollback the position is merely too low.

**Rejected.** Treating every torn fragment as damage misses zeroed blocks, and refuses `recover` after ordinary power losses. Syncing the position
would add a second sync to every write.

**Cost.** One unsynced write of 12 bytes for each sync; not measured. After a power loss, the position is that of the kernel's last writeback. Damage
that starts after it and reaches the end needed [another fix](wal-tail-damage-after-power-loss.md).

**Tests.** `DiskWalTest.marksZerosFromASyncedFragmentToTheEnd`. One row of
`marksDamageBeforeTheEndAcrossRestarts` expected no mark for a damaged last fragment, and now expects one.
