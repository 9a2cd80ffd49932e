# An import that spanned a restore reported success

**Found by** an independent tester (a model), on c74e9a4 too.

**Symptom.** The cluster was restored while `backfill` waited for its pipe. It exited 0, and 32,768 of 200,000 rows were missing.

**Cause.** The client compares restore epochs only within one write.

**Fix.** The command compares the metadata versions of its start and its end, and exits 1. A recreated stream needs no such check, since the next row fails.

**Test.** `RestoreIntegrationTest#importFailsIfItsEarlierRowsMayBeGone`; `scripts/mutate import-notices-restore`.
