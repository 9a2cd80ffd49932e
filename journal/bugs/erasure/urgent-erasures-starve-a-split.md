# Urgent erasures starved a split

**Found by** the simulator. While an urgent erasure arrived during each batch, a split stayed `PENDING` without end.

**Cause.** A split waits for a running batch. The metadata leader plans the next batch at once, but looks at a split only in its periodic scan, so the batch always won.

**Fix.** No batch is requested while a pending split can start. A split that waits for anything else still delays no batch.

**Cost.** An urgent erasure that arrives behind a pending split now waits for it, as it does behind a running one.

**Test.** `ErasureTest.splitPrecedesTheNextUrgentBatch`
