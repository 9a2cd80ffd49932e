# An urgent batch missed the records just before its erasure's time

**Found by** the simulator. A future-dated event was written in part during `erase --wait`. Its retry counted for the erased key, even after the batch, while another entity had the surrogate.

**Cause.** An erasure's time is 100 ms after its request, but an urgent batch is requested at once. Leaders stored the covered records of those 100 ms with the surrogate,
and could start their scan before them, so the event's id was never collected.

**Fix.** Such a record keeps its keys until the batch rewrites it, and the scan waits until 100 ms after the erasure's time.
A delay in the planner was rejected, since a steady stream of erasures would postpone the batch without end.

**Cost.** An urgent batch starts up to 0.2 s later.

**Test.** `PendingErasureTest.partialWriteDuringAnUrgentErasureIsErasedUnderAllEntities`
