# Any change of the catalog restarted an interrupted training job

**Found by** an independent tester (a model). **Fixed.**

**Cause.** The job's description had the text of each `ContextTable.View`, and so of the whole catalog, whose retention horizons rise by themselves.

**Fix.** It has the versions' definitions, their columns and the evaluation rules. The stream's fields and keys, the last erasure and later events are checked as before. There is no cost.

**Test.** `TrainingSetIntegrationTest.interruptedJobContinuesAfterAnUnrelatedCatalogChange`.
