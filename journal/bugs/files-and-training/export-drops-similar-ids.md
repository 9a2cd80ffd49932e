# Exports dropped events with similar ids

**Found by** an independent tester (a model), in the fix that reads every key's copies. No release had it.

**Symptom.** Of 100 events with equal times and fields and ids such as `term-003-0000007`, `export` and `training-set` wrote 80, and exited 0.

**Cause.** `EventCopies` took equal values of DuckDB's 64-bit `hash` for equal events. That function multiplies once for each 8 bytes, so differences near the ends of two blocks cancel.

**Fix.** It groups by the MD5 of the id and fields as a JSON array.

**Test.** `TrainingSetIntegrationTest.exportKeepsEventsThatDifferOnlyInSimilarIds`.
