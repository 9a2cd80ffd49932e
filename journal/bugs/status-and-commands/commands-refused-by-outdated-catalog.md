# `compare` refused a version that was `READY`

**Found by** an independent tester (a model), who saw one answer 400 just after `READY`, under faults. A review found the same for `explain` and the commands that read files or history.

**Cause.** No command awaits the spread of a `READY`, so the node that answered the refresh could still lack it. These callers also took a table that no metadata leader had confirmed as proof that a name is unknown.
The command line used its client's first table, which even an isolated node serves.

**Fix.** `ViewLookup` refuses a name only by a confirmed table, and refreshes for 2 s while a version is `REPLAYING`. The command line fetches a second table.

**Cost.** The refusal of a version that is still replaying takes 2 s. A command needs a node that reaches a majority of some partition.

**Tests.** `FreshpipeClientTest`: `viewIsUnknownOnlyIfAMetadataLeaderConfirmsThat` and `versionIsNotRefusedWhileItsReadyStateSpreads`.
