# A lost cluster that runs again undoes its replacement's erasures

**Found by** an independent tester (a model). A replacement erased a key, and the original's nodes then ran for a few seconds. A second restore of the original's backup served the key. Release 0.3.0 applied that erasure.

**Cause.** Since [a rehearsal's erasure reached the original](rehearsal-erasure-reaches-original.md), a restore skipped other clusters' erasures from before its source's last upload.

**Fix.** The replacement's role is recorded at its restore, so the original's later uploads do not change it. If that role is a default and the original ran last, the copy may have been a rehearsal during maintenance. Applying its erasure would delete the original's events for good, and skipping it could serve an erased key, so the restore is refused and names `backup set-role`.

**Tests.** `RestoreRoleTest#restoreAppliesTheErasureOfAReplacementAfterTheOriginalHasRunAgain` and `#restoreNeedsTheRoleOfADefaultReplacementThatTheOriginalHasOutlived`.
