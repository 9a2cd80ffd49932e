# An erasure after a step of the clocks kept earlier events

**Found by** an independent tester (a model). All clocks were 30 s fast, and were corrected. A key was erased 6 s later. At `COMPLETE`, a `FRESH` read still had its 10 events.

**Cause.** An erasure covers the records up to its cluster time. The logs' append times were still ahead of that.

**Fix.** Each node reports its highest log append time. An erasure waits up to 5 s for cluster time to reach those, and for a new metadata leader's first reports. It then fails with 503, and names that time.

Dating the erasure at the logs' time would need no wait. But those times stand still until the clocks reach them, so it would also erase the key's later events.

Reports are about 500 ms old. So for 3 s after its own time has stepped back, the metadata leader also assumes that a log has the former time.

**Cost.** No erasure for as long as the clocks were ahead, during which those partitions [refuse reads](limits-of-clocks.md) too.

**Tests.** `CorrectedClocksTest#erasureSucceedsOnlyIfItCoversTheEventsOfTheFastClocks` and `erasureRightAfterAStepAwaitsTheReportsOfTheLogs`; `scripts/mutate corrected-clocks`.
