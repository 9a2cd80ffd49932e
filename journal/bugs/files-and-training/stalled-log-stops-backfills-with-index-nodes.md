# With index nodes, one stalled log stopped every backfill

**Found by** an independent tester (a model). One of six partitions had a stalled log. A backfill of the other five had not ended after 45 s, against 5 s without index nodes.

**Cause.** An index node reported its oldest copy's age to that copy's feeder as its delay, and the copy tried each replica in turn. Only replicas left a stalled log out of their slack.

**Fix.** An index node leaves out the copies whose log watermark is past the budget, while they are a minority.

**Cost.** One more pass over the copies in each tick.

**Test.** `StalledLogWithIndexNodesTest`.
