# A restart deleted an intact segment

**Found by** an independent tester (a model). After a crash, a merged segment reached beyond the recovered log. Opening it failed with
`EMFILE` for a few seconds on all three nodes, and each deleted it, with its acknowledged events.

**Cause.** `TruncateTask` left any segment that it could not rewrite to the repair from peers, whether a checksum or a system call had failed.

**Fix.** Only a failed checksum allows that. An unreadable segment stays, and the load is retried every second. Each attempt also asks the
peers for its offsets, so that a lasting error on one node does not keep that node out of service.

Classifying the errors, and deleting after `EIO`, was rejected: shared storage can give that to all replicas at once too.

**Test.** `HistoryRepairTest.truncationKeepsAnUnreadableSegmentUntilItOpensOrIsCopied`.
