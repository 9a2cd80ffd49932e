# An export gave distinct imported events one time

**Found by** an independent tester (a model). No release has it.

**Symptom.** Three events with one id, a day apart, were imported, and imported again with a merchant. The export gave the merchant's copies one time, so its import lost two.

**Cause.** The [export](export-counts-changed-resend-twice.md) took any copy that was stored within the resend window for the first attempt. An imported row has no such window.

**Fix.** A stored copy with the row's own time takes precedence. No row gets a time at which one of its keys has another event with its id.

**Cost.** A resend that would collide in that way keeps its own time, so an import counts it again for its first attempt's key.

**Tests.** `TrainingSetIntegrationTest.importedEventsWithOneIdKeepTheirTimesInAnExport` and `exportedResendDoesNotGetTheTimeOfAnotherEventOfItsKey`.
