# A restart loaded some event ids twice

**Found by** the simulator, after log entries grew by 2 bytes a record. In 3 of 12 timings of `OverloadTest`, the followers' id tables were 7% larger than the
leader's after a restart, and refused writes early. Two changes of the table's load factors, made on a wrong guess, did not help.

**Cause.** The load scanned all segments, and then the log after its snapshot. Entries that were sealed but not yet compacted were in both.

**Fix.** The scan skips segments that start after the snapshot. It costs nothing.

**Test.** `OverloadTest#fullIdTableRefusesWritesKeepsReadsFreshAndEmptiesByItself`, and `DuplicateMatchTest#recentScanSkipsSegmentsThatTheLogStillHas`.
