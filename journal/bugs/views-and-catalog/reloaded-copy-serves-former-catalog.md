# A reloaded index copy served a former version as fresh

**Found by** the simulator, in seed 45970 of 100,000. It was not run on separate processes.

**Symptom.** An index node returned from a cut during which a version was promoted. It served the former version with a bound of 95 ms, 211 ms after the promotion.

**Cause.** The log no longer continued the copy, so its feeder sent a new position. A batch's proof is published only if the node has missed no command,
but that position's proof was not checked. The copy loaded its views before the node had fetched the catalog.

**Fix.** Both proofs pass the same check. A replica's snapshot has no proof, so it needs none.

**Test.** `MissedCommandTest.reloadedIndexCopyProvesNoBoundUnderItsFormerCatalog`; `scripts/mutate reloaded-copy-covers-catalog`.
