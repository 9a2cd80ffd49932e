# `accept-loss` just after the restore of a cold copy left the topic's hold

**Found by** an independent tester (a model). On a node that was not yet ready, the command succeeded with "the topic has no recorded loss", and the views stayed stale.

**Cause.** The route looked for the [hold](../backup-and-restore/cold-copy-topic-drops-later-field.md) in the node's catalog, which gets it only with the first metadata version after the restore.

**Fix.** The route uses `ClusterMetadata.findPostBackupChanges`, as the readers do. The metadata leader records the holds before it runs any command, so the acceptance follows them.

**Test.** `TopicRoutesTest#acceptsTheHoldOfAColdCopyBeforeTheCatalogHasIt`.
