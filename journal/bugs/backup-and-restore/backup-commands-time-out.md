# Backup commands failed at S3's latency

**Found by** an independent tester (a model).

**Symptom.** At 100 to 200 ms a request, `backup create` failed with 48 shards, and `backup list` with 30 backups. One missing object failed the whole list.

**Cause.** `create` read the index of every tail, also of the replaced ones. `list` checked one backup at a time, with all listings again for each. A failure interrupted the other requests, which `S3Store` took for an outage.

**Fix.** Both read each writer's newest tails, until those connect to the manifests. `list` checks the backups concurrently with shared listings, on a thread of its own. `ConcurrentRequests` runs 128 requests at a time, and interrupts none.

**Cost.** Up to 256 connections to S3 on a node that runs a backup command.

**Tests.** `BackupRepairTest#backupAndListingSkipTheTailsThatSegmentsHaveReplaced` and `#listingOfSeveralBackupsListsEachDirectoryOnce`; `ConcurrentRequestsTest`.
