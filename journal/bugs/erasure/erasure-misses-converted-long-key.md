# An erasure missed a key that a long field had converted

**Found by** an independent tester (a model). With a `string` and a `long` key field of one entity, the erasure of `0042` was `COMPLETE`, and the events that the `long` field had stored under `42` stayed.

**Cause.** `ErasureCommand` converted the key only if no field was a string.

**Fix.** The input is ambiguous: those events cannot be told from the events of `42`, which is another key. Erasing both could destroy somebody else's data, so the command is refused until the operator has erased `42`.

**Cost.** Such a key cannot be erased without its plain integer.

**Test.** `ErasureTest.otherSpellingOfALongKeyIsRefusedUntilThatKeyIsErased`.
