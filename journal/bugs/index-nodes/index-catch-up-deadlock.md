# An index node's catch-up deadlocked with admission

**Found by** an independent tester (a model).

**How it showed.** After an index node had been slow during a replay, the version stayed `REPLAYING` and backfills hung on an idle cluster.

**Cause.** Rows that catch up are not merged. Their chains made a backlog, so the index node reported no slack, and its feeders gave
the catch-up no further permits.

**Fix.** While such chains are large enough to keep a backlog by themselves, the index node discards the largest, and loads that
group again from a newer base. That covers a paused replay too. Leaving those chains out of the backlog was rejected: they would
grow until the node discarded an active version's rows.

**Cost.** The feeder merges, and the index node copies, one more base.

**Test.** `IndexCatchUpBacklogTest`.
