# A failed `group_by` part looked like a null

**Found by** an independent tester (a model).

**Symptom.** If a part had an evaluation error or was too long, the decision was `SKIPPED` with no reason, and the training row had unmarked nulls.

**Cause.** `EventArguments` gave one result for every event without a group.

**Fix.** The message of `NULL_GROUP` is empty for a null, and otherwise names the part and its error. The `SKIPPED` result has it as `error`, and the training row marks
all of the view's columns. A new error code would have made 0.3.0 clients refuse the whole decision. A 0.3.0 node gives a general message for a null too, so the client ignores that message.

**Test.** `DecisionIntegrationTest.groupComesFromAnyStreamOfAVersionAndItsErrorIsReported` and `GroupErrorTest`.
