# A training row ignored the conversion of a key to a long

**Found by** an independent tester (a model).

**Symptom.** An event had the string key "007", and the view's streams a `long` key. The decision read the key 7, and the training row had the unmarked features of no events.

**Cause.** The scan folds the event's own key. The decision's read of 7 is an ordinary read in another log, and history has no record of its position.

**Fix.** `ContextTable` gives such a row nulls, and names them in `incomplete_features`. It costs one decoded key for each row.

**Test.** `DecisionIntegrationTest.trainingRowIsIncompleteIfTheDecisionReadAConvertedKey`.
