# The status showed a referenced key

**Found by** an independent tester (a model), with a token that was limited to other names.

**Cause.** The error of a write whose search waits named the key. The status repeats such errors for blocked producers and topics.

**Fix.** That error names only the field and the stream. A rejection still names the key, since only its writer and the `export` role see it.

**Test.** `ReferenceTest#writeIsUnknownAndUnsentWhileThePaymentCannotBeSearched`.
