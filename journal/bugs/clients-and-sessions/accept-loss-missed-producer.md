# `accept-loss` missed a producer beside 32 blocked ones

**Found by** an independent tester (a model). The command reported no loss, and the producer kept waiting for its schema.

**Cause.** It takes the schema ids from the nodes' lists of blocked producers. A full list dropped its newest entry.

**Fix.** A full list first drops an entry whose stream and schema id another has too.

**Test.** `ProducerMonitorTest.manyBlockedProducersHideNoOtherStreamsSchema`.
