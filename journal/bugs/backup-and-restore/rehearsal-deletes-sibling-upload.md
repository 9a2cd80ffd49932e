# A rehearsal deleted its sibling's upload without `--force`

**Found by** an independent tester (a model). Release 0.3.0 had restored one backup twice, and one copy could delete the other's `latest-...`.

**Cause.** Any shared history id made two clusters one, and 0.3.0 gave both the same first id. The search for a source's last upload had the same mistake.

**Fix.** `RestoreRecord.sharesId` never compares a first id.

**Cost.** None.

**Test.** `StoreLineageTest#rehearsalWithTheSameFirstIdDeletesAnUploadOnlyIfForced`.
