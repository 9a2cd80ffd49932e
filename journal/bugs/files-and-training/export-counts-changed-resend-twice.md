# The import of an export counted a changed resend twice

**Found by** an independent tester (a model).

**Symptom.** An event was resent with a new `event_time` and a further key. It was a duplicate for the first key, and was stored for the second. The export had both copies, and its import counted both for the first key.

**Cause.** An import takes one id with two times for two events. Only live writes have a resend window.

**Fix.** A copy that is absent under one of its keys is linked to the copy that this key stores: one with its own time, or else one from within the resend window.
The export gives linked copies the first one's time, and puts the duplicates last. The import then stores them only for their other keys. They keep their times if a key would then have two events with one id and time.
A training set keeps both times, since its rows equal the decisions.

**Failed attempt.** The first fix gave each copy the original time of any copy from within the window. The tester found that a third attempt then [counted twice](export-counts-second-resend-twice.md),
and that [imported events merged](export-merges-imported-events.md).

**Cost.** Under the other keys, the imported event has the first attempt's time, as an unchanged retry's already had. An export with partial copies runs a few more joins.

**Test.** `TrainingSetIntegrationTest.exportedResendWithANewTimeAndKeyHasItsFirstTime`.
