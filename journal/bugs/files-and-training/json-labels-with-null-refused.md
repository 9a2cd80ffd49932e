# JSON labels with `null` or a form feed were refused

**Found by** an independent tester (a model). **Fixed.**

**Symptom.** `training-set --events` refused a file with a row `null`, or a line with only a form feed. Release 0.3.0 skips both.

**Cause.** `JsonDocumentSource` accepted only objects, and only JSON's own white space.

**Fix.** It skips `null`, also before the first object, and `IndentationFilter` turns other white space at a line's start into spaces. There is no cost.

**Tests.** `IrregularLabelsIntegrationTest.jsonNullIsSkipped` and `jsonLineWithOnlyAFormFeedIsSkipped`.
