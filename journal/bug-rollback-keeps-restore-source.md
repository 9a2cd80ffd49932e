# After a rollback to 0.3.0, `accept-loss` could not remove `restore:topics`

**Found by** an independent tester (a model). A restored cluster was rolled back before `accept-loss`. Its views stayed stale after a new upgrade too, and the command answered "the topic has no recorded loss".

**Cause.** 0.3.0 drops the catalog's `laterChanges` and keeps the source. The route tested only `laterChanges`. Also, any `apply` removed a source without an entry, with no acceptance.

**Fix.** The route also tests the stream's sources, and only `accept-loss` of that stream removes the source. 0.3.0 itself cannot remove it, so the views are stale until the next upgrade.

**Tests.** `TopicRoutesTest#acceptsTheRestoreLossAfterARollbackDroppedLaterChanges`; `RestoredTopicTest#sourceWithoutLaterChangesStaysUntilItsLossIsAccepted`.
