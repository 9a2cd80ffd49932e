# `backfill` read the German amount 1.250 as 1.25

**Found by** an independent tester (a model).

**Symptom.** A tab-separated file with whole amounts was imported with exit code 0.

**Cause.** `DecimalMarkScan` assumed a point unless the file had semicolons or a decimal comma.

**Fix.** Only a number such as `12.5` shows the point. The search for commas in other cells is deleted.

**Cost.** A file whose only fractions are like `1.125` needs `--decimal-mark point`.

**Test.** `AmbiguousTextTest.pointIsAmbiguousWithoutEvidence`.
