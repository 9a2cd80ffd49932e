# A partially written event survived its erasure

**Found by** a review, and reproduced in the simulator. Only the merchant's partition had an event before the card's erasure. Its retry had a later time, so the card kept it after `COMPLETE`.

**Cause.** A batch collected event ids only from the erased key's own records.

**Fix.** `ErasedIdSelector` also reads the key fields of other entities' records. Until the batch, the event still counts for the key (`ErasureLimitsTest`, an expected failure).

An independent tester (a model) saw the other direction: only the card had the event, so its retry stored the erased card under the device, and an export had it. The batch removes that too (before it, an expected failure in `ErasedResendTest`).
Until then, the device's partition cannot tell the retry from a later event. The command would have to collect the ids of the last 2 minutes from every partition and commit them before its reply, and rows would need event ids to mask them. That was not built.

**Cost.** The collection reads and hashes those fields, for the records since the batch's first erasure.

**Test.** `ErasedResendTest.partialWriteBeforeTheErasureIsErasedUnderAllEntities` and `retryOfAPartialWriteAfterTheBatchStoresNoKey`.

## Other limits from that review

| limit | verdict |
| --- | --- |
| A batch keeps 100,000 ids for each partition, and stores them only when it starts. | Both reproduced; see [their fix](bug-erased-event-ids-omitted.md). |
| An export that started before an erasure has the key. | It is concurrent with the erasure, and ordered before it. Rows that it has already received cannot be recalled. An open scan could return the key from its log entries even after `COMPLETE`; it now ends when a batch starts (`ErasureTest.openScanReturnsNoPageOnceABatchHasStarted`). |

[What backups and the store keep](bug-store-keeps-erased-key.md) has the others.
