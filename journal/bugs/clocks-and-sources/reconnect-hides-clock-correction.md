# A reconnect hid the correction of a Kafka producer's clock

**Found by** an independent tester (a model), as a regression of [the shared lead](../kafka-and-topics/kafka-clock-lead-hides-backlog.md). A clock that was set back by 20 s during a
failover kept its lead, so every read was refused.

**Cause.** The new connection inherited the lead, but no timestamp from which to see the step back.

**Fix.** `SharedClockLead` also shares the last timestamp. It counts only for a batch that starts at the stored position, since a resend has earlier timestamps too.

**Cost.** One more sequence request for each write of a fast producer, and two more reads when it reconnects.

**Tests.** `ResumedSourceTest.correctionOfTheClockDuringAFailoverEndsTheLead` and `resendAfterAFailoverKeepsTheLead`.
