# A label with an erased first key got no row

**Found by** an independent tester (a model).

**Symptom.** It was listed as missing, although its event was stored under its other key.

**Cause.** `Labels` used only the first key that the label had.

**Fix.** Each key is tried in turn for the labels that have no event yet.

**Cost.** A label with no event is looked up under all of its keys.

**Test.** `FileCommandsIntegrationTest.labelWithAnErasedKeyIsFoundByItsOtherKey`.
