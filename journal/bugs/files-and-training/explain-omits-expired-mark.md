# `explain` dropped the mark of an expired window

**Found by** an independent tester (a model).

**Symptom.** Beside a feature with an evaluation error, one whose window started before the retained history was not in `incomplete_features`.

**Cause.** A past answer has one list for each of those reasons, and `Features` decoded only the first.

**Fix.** It merges all lists, as the training set's decoder did. There is no cost.

**Test.** `IncompleteFeaturesTest`.
