# An index copy kept replacing the base that it needed

**Found by** an independent tester (a model), who saw single failures. The endless case was shown only in the simulator.

**Symptom.** An index node that took 500 ms to open an offered base never loaded it, while its partition took writes.

**Cause.** A merge had replaced the offered file. The copy reported a failed load, which requests a merge to repair a damaged base.
That merge replaced the next offered file before the copy opened it.

**Fix.** A copy requests a merge only if the same base fails twice.

**Test.** `IndexNodesTest.copyThatOpensItsBaseLateDoesNotKeepReplacingIt`; `scripts/mutate missing-base-requests-no-merge`.
