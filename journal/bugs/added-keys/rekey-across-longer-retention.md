# A rekey across a longer retention made the added key drop a backfill

**Found by** an independent tester (a model). A throttled rekey's events expired, the retention was extended, and the events were backfilled. The first key counted 200, and the added key a `FRESH` 0. No release had it.

**Cause.** A page that was scanned before the expiry was written after the extension. Its copies kept their originals' log append times, so nothing counted them, but their recent ids had the entry's time, so they made the backfill a duplicate.

**Fix.** The leader stores no copy of an event that is one of the stream's `ExpiredRecords`, as a later scan would not have sent it.

**Test.** `RekeyAcrossRetentionTest`.
