# Each end of a standby's lease made all keys stale

**Found by** an independent tester (a model). **Fixed.**

While one node lacked Kafka, and the brokers were 40 ms away, the bound passed 2 s every 13 s.

**Cause.** The standby stopped, waited for 1 s of silence, and then connected again.

**Fix.** Its reader keeps running for 2 s without claims, and resumes them after 300 ms of silence.

**Cost.** None.

**Test.** `TopicReaderFailoverTest.resumesWithinHalfASecondIfThePartIsStillSilentAfterALease`.
