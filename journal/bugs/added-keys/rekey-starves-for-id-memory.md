# A rekey never caught up with a load that the cluster sustained

**Found by** an independent tester (a model). **Fixed.**

At 40,000 events a second, the copying stopped at 100% with idle CPUs. The view was not `READY` after 150 s, nor 30 s after the load had ended.

**Cause.** The copy of a recent event took two slots of `RecentIds`, each for the whole resend window. A stream with one key therefore needed three slots for each event
during its rekey, and only two afterwards. Copies are backfill writes, which stop before the ids' memory is full.

**Fix.** The slot that covers a copy until its entry is sealed is now a backfill slot, which a seal releases. It does not raise the horizon, since the other slot covers the window.

**Cost.** None in formats. In one run of the tester's case before the fix the rekey did not end, and in one after it the rekey took 101 s.

**Limit.** Copies run on slack, so a rekey on saturated CPUs still waits.

**Test.** `RecentIdsTest.sealedCopiesOfRecentEventsTakeNoMoreMemoryThanLiveRecords`.
