# A late read of a topic counted different events once

**Found by** an independent tester (a model). **Fixed.**

An initial load counted 30 records, a day apart with one id, as 1. Read live, each counted.

**Cause.** The 2 minutes for a resend counted from the log's acceptance, and a load accepts all days within seconds.

**Fix.** A write carries the Kafka timestamp of each record that is read over 3 s late. The leader keeps it beside the recent id, and a resend with another event time must be within the window by both clocks. Writing the load as backfill rows was rejected: a restamped resend would count twice.

**Cost.** 4 bytes for each recent id of a table with late records, and an optional field of a write, which an earlier leader skips. Only the appending leader has the timestamps. For 2 minutes after an election, a late record is compared by event time instead, and a live one matches by its id alone. Two restamped copies that the log accepts over 2 minutes apart still count twice, as when a restore or a long stall lies between them. That is open: history cannot be searched by id alone, and ids leave memory after 2 minutes. A reader could instead read the previous 2 minutes again, but a duplicate would then have to reopen its window.

**Test.** `RecentIdsTest.measuresTheResendWindowBetweenSendTimes` and `TopicIntegrationTest.countsAndEvaluatesALoadedRecordAsIfItHadBeenReadLive`.
