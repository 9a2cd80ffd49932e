# An unanswered reference exhausted a node's heap

**Found by** an independent tester (a model), who paused the referenced key's leader during an HTTP decision. The node that had the request ran out of heap.

**Cause.** At half of the timeout, a lookup gets a failed value, which ends its wait. A search gets none, so the decision started another one, whose deadline had passed too, without end.

**Fix.** After that deadline, the decision starts no search. Its write is `UNKNOWN` and unsent. A read that may need a copied field is `REFUSED`, since a null key would be `SKIPPED` under a `FRESH` decision.

**Test.** `ReferenceTest#decisionStoresNothingAndRefusesTheCopiedKeyWhileThePaymentCannotBeSearched`.
