# A cancelled write held a source's watermark

**Found by** an independent tester (a model), by reading.

**Symptom.** If the future of a rejected batch was cancelled, the source's watermark never passed its events.

**Cause.** That future was the stage that told the tracker the results, and a cancelled stage does not run.

**Fix.** The caller gets a copy of it.

**Test.** `FreshpipeClientTest#cancelledWriteOfARejectedBatchDoesNotHoldTheWatermark`; `scripts/mutate cancelled-source-write-is-recorded`.
