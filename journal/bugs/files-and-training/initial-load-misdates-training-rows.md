# Training rows of an initial load had wrong windows

**Found by** an independent tester (a model). **Fixed.**

By default, old events were evaluated at their load time, with no mark.

**Cause.** Nothing recorded that they were loaded.

**Fix.** `apply` opens a load in the catalog. Each reader stores when its share was acknowledged, and the first part's node then commits the latest of those times. A scan treats the events in that range as imported. The time of the commit would not do, since fresh decisions precede it. A scan waits while the load is open, because its end would change which events the second pass selects.

**Cost.** Feature level 4, and one more metadata version for each topic with `start: earliest`. Other producers' events in the range count as imported too; their views were stale.

**A defect of that fix,** found by an independent tester (a model). The range began at the time of the `apply`, but replicas serve without the topic until the catalog reaches them.
So decisions of the first 20 to 100 ms were `FRESH`, and their rows saw the backlog. The reader that stores the topic's first state now adds the time of a new barrier, and the end of the load makes that its start.
No write precedes that state. A replica that gets the catalog even later than this reader has reached Kafka can still answer inside the range.

**Test.** `TopicLoadsTest`, `TopicSimulationTest.storesATimeBeforeTheFirstWriteOfTheInitialLoad`, `PartitionScanTest.evaluatesTheEventsOfAnEndedInitialLoadAtTheirOwnTimes`, `TopicSimulationTest.storesWhenTheInitialLoadEnded` and `TopicIntegrationTest.countsAndEvaluatesALoadedRecordAsIfItHadBeenReadLive`.
