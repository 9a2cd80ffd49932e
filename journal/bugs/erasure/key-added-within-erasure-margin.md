# A key that was added just after an erasure served a retry of an erased event

**Found by** the simulator: `scripts/simulate 29 1` at commit d38009f7 fails with "an erased key is not served". **Fixed** from feature level 4. It needs no fault.

**Symptom.** Times are in milliseconds of the simulation.

| time | step |
| --- | --- |
| 3320 | An address is erased. The erasure's time and id are 3420, which is `TIME_MARGIN_MILLIS` ahead. |
| 3330 | Its batch is requested. |
| 3360 | The stream gains the key `ip`, with that `addedTime`. |
| 10219 | During the rekey, an event with the address and a time before the erasure arrives. Both first keys store it with the surrogate, so the rekey makes no copy. |
| 14733 | After the rekey, the event is retried with a new time. The address's partition has no record, alias or id of it, so it stores and serves it. The first keys answer `DUPLICATE`. |

**Cause.** `RecordEraser.forBatch` left a key to the next batch if its `addedTime` was above the batch's id. That inferred the order of two commands from their times, but an erasure's id is ahead of the clock.
So a key that was added within 100 ms after the erasure, and after the request of its batch, counted as earlier than the erasure. Leaders then stored the surrogate during the rekey, which [the design](erasure-beside-added-key.md) excludes by requesting no batch during one.
`ErasureRepeater` and `ErasedIdSelector` made the same comparison, so no second batch collected that key's event ids.

**Fix.** An added key records the last erasure id, and only a batch with a higher id searches it (`KeyBinding.computeMinBatchId`). That id is also at least `addedTime`, so that ids rise across restores.
A later erasure with a lower id, after a clock's step, is repeated like an earlier one. Raising `addedTime` itself was rejected: the scan of aliases uses it as a time, and an id can be far ahead.

**Cost.** A component of the metadata, and a second batch for such a key.

**Test.** `AddedKeyErasureTest.retryStaysErasedUnderAKeyThatIsAddedAfterTheBatchRequest`.
