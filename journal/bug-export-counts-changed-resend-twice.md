# The import of an export counted a changed resend twice

**Found by** an independent tester (a model).

**Symptom.** An event was resent with a new `event_time` and a further key. It was a duplicate for the first key, and was stored for the second. The export had both copies, and its import counted both for the first key.

**Cause.** An import takes one id with two times for two events. Only live writes have a resend window.

**Fix.** If a copy is absent under a key that stores another copy of its id from within the resend window, the export gives it that copy's time, and puts it second. The import then stores it only for the other keys.
A training set keeps both times, since its rows equal the decisions.

**Cost.** Under the other keys, the imported event has the first attempt's time, as an unchanged retry's already had. An export with partial copies runs one more join.

**Test.** `TrainingSetIntegrationTest.exportedResendWithANewTimeAndKeyHasItsFirstTime`.
