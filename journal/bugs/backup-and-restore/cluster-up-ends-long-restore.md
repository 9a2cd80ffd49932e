# `cluster up` ended a restore that took over 5 minutes

**Found by** the drill `object-store`, whose restores took 273 and 270 s on four CPUs. No run has exceeded the limit.

**Cause.** `cluster up` waited 5 minutes for a ready node, and then killed the nodes. A restored node is ready once it has copied its history and rebuilt all views, which takes longer the larger the backup is.
The number of segments is not the cause: four nodes on three shared CPUs restored 2,087 small ones in 35 s.

**Fix.** The 5 minutes restart whenever a node's `replay_done_records` or `history_missing_offsets` changes.

**Cost.** One scrape of each node's metrics every 30 s of the wait. A cluster that is stuck from its start fails 30 s later.

**Test.** `NodeProcessesTest`.
