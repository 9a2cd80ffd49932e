# After a power loss, `recover` trusted a WAL with a damaged end

**Found by** a review, and reproduced on separate processes.

**Symptom.** Node 2 was paused while nodes 1 and 3 acknowledged 200 events. All were killed. Node 1 got an earlier `wal/start`, as a power loss can leave, and
zeroed sectors after that position. `recover --trust-disk` succeeded on nodes 1 and 2, and the 200 events were lost, although node 3 returned. Without
`recover`, none was lost, since the restart rule treats every disk as old.

**Cause.** Only [the unsynced position](wal-tail-damage-looks-torn.md) told a damaged last fragment from a torn one.

**Fix.** With one sync for each write, those two leave the same bytes, so both now count as damage. Each write ends with a terminator, in the same sync, and the
next write overwrites it. A WAL that ends elsewhere is damaged. Random damage cannot produce the terminator; a sector that reverts to earlier contents can, which is a failed fsync.
c74e9a4 ignores it, and writes zeros instead. Those pass except at the start of a sector, since a zeroed sector would also have damaged the preceding fragment.

**Rejected.** Syncing the position is exact, but adds a second sync to every write. Syncing it periodically still misses the last fragment.

**Cost.** After a torn write, `recover` needs the deletion of `wal/damaged`. By arithmetic, about one upgrade of a node in 250 logs damage that does not exist, and clears it once the node is ready.

**Result.** The same run gets 409 from node 1, and keeps all events.

**Tests.** `DiskWalTest.marksDamageToTheLastFragmentAfterAPowerLoss` and `doesNotMarkAnIntactEndInARecycledFile`. They replace
`doesNotMarkAWriteThatWasTornBeforeItsSync`, which damaged a synced and acknowledged batch, and so required this bug.

SIGKILL tore large writes too, which needed [another fix](../status-and-commands/sigkill-reported-as-wal-damage.md).
