# An erasure's time did not separate earlier events from later ones

**Found by** an independent tester (a model). All clocks were 30 s fast, and were corrected. A key was erased 6 s later. At `COMPLETE`, a `FRESH` read still had its 10 events.

The tester also suspected the margin of 100 ms, since two nodes' cluster times can differ by 1 s while the third is down. The simulator showed both directions with 800 ms:
a partition with the later time kept an event from before the request, and one with the earlier time dropped an event from after the reply.

**Cause.** An erasure covers the records up to the metadata leader's cluster time, but each partition's leader dates its own log.

**Fix.** `ErasureTiming` orders the erasure by messages:

1. It asks every running node for a new report, which has the node's highest log append time and its cluster time.
2. It waits until its own time has reached those logs'. After 5 s it fails with 503, and names that time.
3. After the commit, the reply waits until every running node's time has reached the erasure's.

| attempt | why it is not enough |
| --- | --- |
| Date the erasure at the logs' time. | Those times stand still until the clocks reach them, so it would also erase the key's later events. |
| Use the periodic reports, and the leader's own highest time of the last 3 s. | A report is up to 500 ms old, so it misses the last writes of a node that is ahead. |

**Costs.** One round of reports for each erasure, and a wait as long as the nodes' times differ. No erasure for as long as the clocks were ahead, during which those partitions [refuse reads](../../limits-of-clocks.md) too.
A node of 0.3.0 reports neither time, and a running node that sends no report for 5 s is not awaited.

**Tests.** `ErasureTimingTest`, `CorrectedClocksTest#erasureSucceedsOnlyIfItCoversTheEventsOfTheFastClocks` and `erasureRightAfterAStepAwaitsTheReportsOfTheLogs`; `scripts/mutate corrected-clocks`.
