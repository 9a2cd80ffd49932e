# The dashboard showed an initial load as done while Kafka was unreachable

**Found by** an independent tester (a model). **Fixed.**

**Cause.** A reader that has not reached Kafka reports 0 of 0 records, which the page took as a finished load.

**Fix.** It shows `no records known` for 0 initial records, which is also true of an empty topic. There is no cost.

**Test.** `DashboardDisplayIntegrationTest.initialLoadWithoutKnownRecordsIsNotDone`.
