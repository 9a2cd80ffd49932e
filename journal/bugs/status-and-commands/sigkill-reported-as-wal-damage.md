# SIGKILL during a large WAL write was reported as damage

**Found by** an independent tester (a model), as a regression of [the terminator](../disks-and-recovery/wal-tail-damage-after-power-loss.md).

**Symptom.** After a crash with an intact disk, the node created `wal/damaged`, and refused `recover` until an operator deleted it.

**Cause.** SIGKILL ends a write at a page boundary. The first page had overwritten the terminator, and a partial fragment cannot be told from a damaged one.

**Fix.** A write that spans pages takes two steps before its one sync. The first has a terminator in place of each fragment's first 8 bytes, and the second stores those
bytes in ascending order. After any page of either, the WAL is whole fragments and a terminator. The synced bytes and recovery are unchanged, so all damage is detected as before.

**Rejected.** A stored boot id would excuse real damage if a device lost its cache without a reboot.

**Result.** A process that wrote batches of up to 1 MiB through `DiskWal` got SIGKILL 100 times. It reported damage 7 times before the fix, and never after it. No acknowledged batch was lost.

**Cost.** One more `pwrite` for a sync that spans pages. It copies the bytes before the last fragment again. Those runs synced 11,638 and 10,466 batches, on a shared machine.

**Limit.** A write that a power loss tears counts as damage.

**Test.** `InterruptedWalWriteTest` ends the writes after each page in turn. It also covers [headers that cross a page](../disks-and-recovery/wal-header-passes-for-terminator.md).
