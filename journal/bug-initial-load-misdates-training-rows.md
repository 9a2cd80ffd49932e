# Training rows of an initial load had wrong windows

**Found by** an independent tester (a model). **Fixed.**

By default, old events were evaluated at their load time, with no mark.

**Cause.** Nothing recorded that they were loaded.

**Fix.** `apply` opens a load in the catalog. Each reader stores when its share was acknowledged, and the first part's node then commits the latest of those times. A scan treats the events in that range as imported. The time of the commit would not do, since fresh decisions precede it. A scan waits while the load is open, because its end would change which events the second pass selects.

**Cost.** Feature level 4, and one more metadata version for each topic with `start: earliest`. Other producers' events in the range count as imported too; their views were stale.

**Test.** `PartitionScanTest.evaluatesTheEventsOfAnEndedInitialLoadAtTheirOwnTimes`, `TopicSimulationTest.storesWhenTheInitialLoadEnded` and `TopicIntegrationTest.countsAndEvaluatesALoadedRecordAsIfItHadBeenReadLive`.
