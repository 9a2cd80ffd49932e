# A restored topic looked up a table that lacked its later rows

**Found by** an independent tester (a model). A row was written after the backup. The restored cluster read the payments' topic again before the operator could resend that row, so a `FRESH` count was 0 instead of 10, with no mark.

**Cause.** A restore [held a topic](restored-later-topic-is-not-held.md) only for changes of the pipeline. With a lookup, a record's stored values also depend on other data, which the restore had set back.

**Fix.** A restore records what the lookups and the reference of each stream with a topic read, in the backup's catalog and in the later ones (`PostBackupChanges.lookupInputs`). The topic waits until `accept-loss`.
That command ends only this wait, so a wait for a later field, or the report of a topic change, stays. The removal of the waiting topic is reported.
The component is null for other streams, so the ids of earlier restores are unchanged.

**Cost.** One `accept-loss` for each such stream, also if nothing was lost or the input has a topic of its own, since the cluster cannot know whether that input had direct writes too.
A stream that looks up the waiting stream's views cannot take live writes until then, and is resent with `backfill`.

**Open.** A row that changed after the first reading gives its new value. The first value was lost with its event, and a table has no past rows.
Failing each lookup of a row that is newer than the record would mark those, but also every resent row, most of which are right. So no safe rule exists.

**Test.** `RestoredTopicTest#topicWithALookupWaitsUntilItIsReleased`, `#laterLookupWaitsAfterItsApply`, and `RestoredLookupIntegrationTest` with a real broker.
