# A key that was added just after an erasure served a retry of an erased event

**Found by** the simulator: `scripts/simulate 29 1` at commit d38009f7 fails with "an erased key is not served". **Open.** It is a bug in the product, and needs no fault. It has not been tried on real processes.

**Symptom.** Times are in milliseconds of the simulation.

| time | step |
| --- | --- |
| 3320 | An address is erased. The erasure's time and id are 3420, which is `TIME_MARGIN_MILLIS` ahead. |
| 3330 | Its batch is requested. |
| 3360 | The stream gains the key `ip`, with that `addedTime`. |
| 10219 | During the rekey, an event with the address and a time before the erasure arrives. Both first keys store it with the surrogate, so the rekey makes no copy. |
| 14733 | After the rekey, the event is retried with a new time. The address's partition has no record, alias or id of it, so it stores and serves it. The first keys answer `DUPLICATE`. |

**Cause.** `RecordEraser.forBatch` leaves a key to the next batch if its `addedTime` is above the batch's id. That infers the order of two commands from their times, but an erasure's id is ahead of the clock.
So a key that is added within 100 ms after the erasure, and after the request of its batch, counts as earlier than the erasure. Leaders then store the surrogate during the rekey, which [the design](bug-erasure-beside-added-key.md) excludes by requesting no batch during one.

`ErasureRepeater` and `ErasedIdSelector.isInNextBatch` make the same comparison, so no second batch is requested for that key. By the code, a collection that precedes the key also lacks its field's event ids; that was not reproduced.

**Proposed fix.** In `StreamCompiler.addKey`, give an existing stream's new key the `addedTime` `max(options.timeMillis(), catalog.getErasures().lastId() + 1)`. No format changes. Such a key then costs a second batch, like any that is added after an erasure.
In a trial build with that line, the test's key had no event, and seed 29 passed at d38009f7, though with another schedule. Nothing else was run, so the fix is not applied. It still needs:

- A check of `ChunkReader.isCopiedAlias`, which compares `addedTime` with the end of a resend window. An id can be far ahead after a clock's correction. A separate field for the last erasure id at the key's addition would avoid that, with a format change.
- A check of the opposite order: an erasure that follows the key must get an id of at least its `addedTime`, or be repeated.
- The erasure and rekey tests, simulator seeds, and a mutation.

**Tests.** `RekeyLimitsTest.retryStaysErasedUnderAKeyAddedWithinTheErasureTimeMargin` is expected to fail. `retryStaysErasedUnderAKeyAddedAfterTheErasureTimeMargin` adds the key 200 ms later, and passes.
