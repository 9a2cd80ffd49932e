# A decision's `latest` read lacks its acknowledged event

**Found by** an independent tester (a model). **Fixed.**

In the last quarter of its timeout, a decision starts a `latest` read beside its unacknowledged write. If the write was then acknowledged with no position to read, as a duplicate is,
the decision returned `DUPLICATE` with that earlier answer. The bound was true, but a scorer that subtracts its own payment counted one too few.

The client now discards an answer that was requested before the acknowledgment and is below its offset, and reads again. If the deadline comes first, the read is `REFUSED`.
Comparing only offsets would refuse every answer after a restore. The simulator checks the rule for each accepted write.
