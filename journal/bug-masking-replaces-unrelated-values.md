# Pending erasures replace the computed strings of unrelated keys

**Found by** an independent tester (a model). **Open**, and a regression from 0.3.0. With 20 erased emails of different lengths pending, 13 of the 100 values of a `last_n` of `concat(email, country)` became a surrogate, though none resembled an erased key. The feature is named in `incomplete_features`.

**Cause.** The [search for keys in computed strings](bug-pending-erasure-shows-key.md) hashes each position for each key length, and masks every value after 32,768 hashes in an answer.

**No fix was tried.** Undoing the search would serve the erased key in such strings, unmarked, until the batch. A keyed rolling hash in each erasure could filter the positions, but changes the erasure's format.

**Test.** `PendingErasureTest#unrelatedValueBeyondTheLimitOfTheSearchIsUnchanged` is expected to fail.
