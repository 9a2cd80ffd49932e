# A cheap version stays `REPLAYING` (open)

Found by an independent tester (a model), as a regression of [the guard against costly records](bug-costly-backfill-refuses-live-traffic.md#one-costly-record).
A new version with 500 prefix tests was not `READY` after 30 s of 100 events a second of 10 KB. c74e9a4 needs 6 s.

Each use of a field counts as a scan of all of it, so every event takes the inactive group off the live path.

No fix was tried. The guard stays, since without it such a version can stall every node. Next, either count only the functions that scan a string, or give inactive
groups workers that need permits.

Test: `WildcardPatternCostTest.prefixTestsKeepAnInactiveGroupOnTheLivePath`, an expected failure.
