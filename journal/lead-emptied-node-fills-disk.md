# An emptied node once filled its disk

**Found** once, on saturated CPUs. Nothing else was recorded: neither the disk's size nor which files filled it.

**Not reproduced.** Three processes shared four CPUs with 12 busy loops, and took writes of 800 bytes. One node was killed and emptied. In the next 2 minutes,
its WAL stayed at or below its peers' 81 MiB, its files within 5 MiB of their 150 to 306 MiB, and `tmp` at 4 MiB or less.

**By reading.** Every file but the WAL stops at `disk_reserve`, and a copy of old history 1 GiB above it. The WAL [could grow](bugs/disks-and-recovery/wal-outgrows-disk-reserve.md) to about 1 GiB, twice the default reserve,
while one group keeps megabytes unsealed and others go on. A node whose WAL cannot grow waits, and loses nothing.
