# A reference copied a failed lookup as a plain null

**Found by** an independent tester (a model). A chargeback of a payment whose category lookup had failed was missing from a `FRESH` count, which was not marked as incomplete.

**Cause.** Only a stream's own lookups turn `NAME_failed` into an evaluation error. A copied field is an ordinary one.

**Fix, in part.** `apply` refuses a new stream that copies a looked-up field without its failure field, so the event records the failure. The features must still test that field themselves; marking them needs the compiler to link the two copies.

**Test.** `ReferenceCompilerTest#copyOfALookedUpFieldNeedsItsFailureField`.
