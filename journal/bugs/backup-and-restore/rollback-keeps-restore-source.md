# After a rollback to 0.3.0, `accept-loss` could not remove `restore:topics`

**Found by** an independent tester (a model). A restored cluster was rolled back before `accept-loss`. Its views stayed stale after a new upgrade too, and the command answered "the topic has no recorded loss".

**Cause.** 0.3.0 drops the catalog's `laterChanges` and keeps the source. The route tested only `laterChanges`. Also, any `apply` removed a source without an entry, with no acceptance.

**Fix.** The route also tests the stream's sources, and only `accept-loss` of that stream removes the source.

On 0.3.0 itself the views then still stayed stale until the next upgrade. Its only way to remove a source is `retired_sources`, which refuses a name with a colon.
The source is now named `restore.topics`, so an operator accepts the loss there with `retired_sources: [restore.topics]`. The former name is still recognized in stored catalogs.

**Cost.** A declared source can no longer use that name: `pipeline show` omits it, and `accept-loss` removes it.

**Tests.** `TopicRoutesTest#acceptsTheRestoreLossAfterARollbackDroppedLaterChanges`; `RestoredTopicTest#sourceWithoutLaterChangesStaysUntilItsLossIsAccepted`, `#sourceCanBeRetiredByAReleaseWithoutLaterChanges` and `#acceptanceRemovesTheSourceUnderItsFormerName`.
