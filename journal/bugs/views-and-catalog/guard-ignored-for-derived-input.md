# A guard did not protect a derived feature

**Found by** an independent tester (a model). `count > 0 AND remainder = 0` was an error when `remainder` was one.

**Cause.** `AnswerComposer` checked every named input before the evaluation.

**Fix.** A failed input throws when the expression reads it. `TRY_CAST` does not hide that, since its operand is evaluated first.
The cost is one exception without a stack trace for each such failure.

**Test.** `FeatureSemanticsTest.guardProtectsADerivedFeatureFromAFailedInput`.
