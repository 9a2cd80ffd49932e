# A decision's request fields ignored the input rules

**Found by** an independent tester (a model).

**Symptom.** A request field that a decision left to its event was null, with no error, if it was `event_id`, had another name style, or was not
stored. A value of another type failed although it converted, and a text above 8,192 bytes passed. A training row and `explain` had an unmarked null where the decision had a value.

**Cause.** `ReadArguments.withEventFields` was a second input mapping, by case alone and over stored fields alone. Past answers could not tell a null from an unknown value.

**Fix.** The rules for names and scalars are now `InputRules`, in `protocol`. `EventRequestFields` applies them to the stored event, for decisions and training rows alike, and
a value that breaks one is an evaluation error. The client adds the properties that the stream does not store, as if `request` had them.
In a past answer, a derived feature is incomplete if it uses a request field that nobody supplied, or one that its stream gained after the event.

**Failed attempts.** At first, an unstored property that did not fit its request field refused the decision, so its event was not stored. The client now sends a value of another type
in its place, which nodes report as an evaluation error. And `compare` gave both versions the value in the later one's type, so a change of type showed false differences.
It now sends the form that converts to the others, and a scan converts it for each version. The same tester found both.

**Cost.** No format changes.

**Test.** `DecisionIntegrationTest.requestFieldsFollowTheInputRulesAndPastAnswersMarkUnknownOnes`, `invalidUnstoredPropertyFailsOnlyItsFeatures` and `compareConvertsARequestFieldForEachVersion`.
