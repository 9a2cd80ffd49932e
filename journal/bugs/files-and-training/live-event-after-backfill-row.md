# A live event counted twice after its backfill row

**Found by** an independent tester (a model). An export with times in whole seconds was imported while the live producer lagged. The
same 100 events then arrived live, and the count was 200. In the other order it was 100.

**Cause.** Only an arriving backfill row stood for its whole second.

**Fix.** An arriving live event also matches a backfill row at the start of its second, in `RecentIds` and in history. Four
filters by time had to start at that second too: the horizon of the recent ids, the choice of segments, the cached sparse filters and
the check for missing history. Segments below version 3 hash exact times, so they are probed twice.

Two assertions of `HistoryLookupTest` had pinned the one-way rule, and now require the match.

**Tests.** `ConflictingCopyTest.liveEventDuplicatesAnEarlierTruncatedRow` and `DuplicateMatchTest`.
