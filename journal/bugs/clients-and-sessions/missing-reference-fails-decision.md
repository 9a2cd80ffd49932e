# A missing referenced event left a decision without context

**Found by** an independent tester (a model). The answer was a 400, where the manual promises `REJECTED` and a `latest` read.

**Cause.** The refusal replaced the event with an invalid one that had neither stream nor fields, so a read without a key was invalid too.

**Fix.** The decision keeps the unresolved encoding, and reads by the event's own fields.

**Test.** `ReferenceTest#decisionWithoutItsPaymentIsRejectedAndReadsItsOwnKeys`.
