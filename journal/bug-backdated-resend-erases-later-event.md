# The batch deleted a later event whose resend was dated before the erasure

**Found by** an independent tester (a model). A regression from 0.3.0. An event came 0.2 s after its card's erasure, and was resent with its time truncated to the second. The card counted it until the batch, and then lost it.

**Cause.** Under the other key, the resend is stored as an alias with a time before the erasure. The collection of ids took that alias for an erased event, and the id then covered the first copy.

**Fix.** The first stored copy decides. `ErasedIdSelector` omits an alias that arrived after the erasure if its partition has a later event with that id. For the same reason, a leader reports no [retry](bug-partial-write-survives-erasure.md) that matches a masked alias if it also has a later copy.

**Cost.** The collection holds 8 bytes for each of the key's events in the 130 s after its erasure.

**Test.** `ErasedResendTest#wholeSecondResendDoesNotEraseALaterEvent`
