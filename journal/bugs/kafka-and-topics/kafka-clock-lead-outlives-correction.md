# A stored clock lead outlived the clock's correction (partly open)

**Found by** an independent tester (a model). A librdkafka source was 20 s fast, and its clock was corrected while all nodes restarted. Its timestamps
stepped back, but 0 of 36 reads were `FRESH` 25 s later. At 1 ms a second, the lead would have lasted 5 hours.

**Cause.** The [fix for a hidden backlog](kafka-clock-lead-hides-backlog.md) stored the lead, but not what ends it: the last timestamp, and the
sequence position that distinguishes a step back from a resend.

**Fix.** `ClockLeadFile` also stores the last timestamp and a checkpoint, which is the sequence number after that timestamp's batch. A batch at or after
the checkpoint was queued later, so an earlier timestamp in it is a step back. That also holds for an outdated file. Each value is read separately, from
nodes whose files differ in age. So a stored sum of lead, timestamp and checkpoint must match, or the lead stays.

Two simpler designs were rejected without a build. Ignoring the sequence number takes a resend for a correction, which hides a backlog. Restoring the
producer's own position gives `SequenceGuard` an outdated position with a quorum, which it takes for a certain gap.

**Cost.** A producer that has ever shown a lead publishes four sequences for it instead of two. While it writes, its three nodes rewrite the file once a
second; no acknowledgment waits for either. The file has version 2. Version 1 was never released, and is ignored.

## What stays open

A clock that steps back by `L` during a silence of at least `L` shows no step back. A producer that is still `L` fast and lags by `L` sends the same bytes
at the same instants, and must be stale. So both are stale until the producer restarts or the lead decays. An expiry of the stored lead would make the
lagging one falsely `FRESH`. The same holds for a correction during a rollback to c74e9a4, which does not update the file.

The file can be a second old, so a step back of under about a second can be missed. So is any step back if the newest file was captured between the
requests of one publication, since the sum then differs. Each case only overstates the age.

**Tests.** In `ResumedSourceTest`, `correctionOfTheClockDuringARestartOfAllNodesEndsTheLead` and `resendAfterARestartOfAllNodesKeepsTheLead`.
`ClockLeadSimulationTest` covers the file. `correctionOfTheClockDuringALongerSilenceEndsTheLead` is the expected failure.
