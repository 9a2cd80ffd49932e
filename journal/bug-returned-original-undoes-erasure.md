# A lost cluster that runs again undoes its replacement's erasures

**Open.**

**Found by** an independent tester (a model). A replacement erased a key, and the original's nodes then ran for a few seconds. A second restore of the original's backup served the key. Release 0.3.0 applied that erasure.

**Cause.** Since [a rehearsal's erasure reached the original](bug-rehearsal-erasure-reaches-original.md), a restore skips other clusters' erasures from before its source's last upload.

**Why it stays.** The store has the same objects if the original stops for maintenance, a rehearsal erases a key, and the original then continues. Applying the erasure there deletes the original's events for good,
while a skipped erasure can be repeated. So the earlier fix is kept. Preferring the cluster that ran last has that loss too, for a staging copy that outlives the original. Neither was built.

**Still to try.** Let the operator state at `restore` whether it is a rehearsal, and record that in the `RestoreRecord`.

**Test.** `StoreLineageTest#restoreAppliesTheErasureOfAReplacementAfterTheOriginalHasRunAgain`, an expected failure.
