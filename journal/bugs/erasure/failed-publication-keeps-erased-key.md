# A failed publication kept erased keys

**Found by** the simulator, in 4 of the first 40 seeds with erasures. After `COMPLETE`, one segment file of one node still had the key.

**Cause.** A file is published by a rename and a sync of its directory. If the sync fails, the task fails and is repeated under another name, but the file exists.
No `SegmentSet` had it until the next restart, so no batch rewrote it or waited for it. It also used disk space that nothing counted.

**Fix.** `SegmentDirectory` records the path of each failed publication of a segment. `SegmentMaintenance` deletes those files, with retries, and a replica does not report its purge before that.
Until then the name cannot be created again, since a fetch can reuse it. A restart loads such a file as an ordinary segment.

**Cost.** None.

**Test.** `ErasureTest.segmentWhosePublicationFailedAfterItsRenameLosesTheKey`

## A failure after the publication

A review found the same result for a task that published its segment, and then failed to close a file. The scheduler reported a failure and dropped the result, so nothing registered the segment.
A task has finished its writes before it returns a result, so `ScheduledTask` now logs a failure of `close()` and delivers the result. A task is cancelled only when its whole history is closed or loaded again.

**Test.** `BackgroundSchedulerTest#resultIsDeliveredIfTheTaskFailsToClose`
