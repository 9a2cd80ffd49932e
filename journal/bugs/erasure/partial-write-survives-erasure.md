# A partially written event survived its erasure

**Found by** a review, and reproduced in the simulator. Only the merchant's partition had an event before the card's erasure. Its retry had a later time, so the card kept it after `COMPLETE`.

**Cause.** A batch collected event ids only from the erased key's own records.

**Fix.** `ErasedIdSelector` also reads the key fields of other entities' records.

An independent tester (a model) saw the other direction: only the card had the event, so its retry stored the erased card under the device, and an export had it. The batch removes that too.

**Before the batch**, the partition without the earlier copy cannot tell the retry from a later event. But the retry also reaches the partition that has the copy, as a duplicate.
That leader now reports the id (`ErasedRetries`), and the metadata leader adds it to the resend filter. Exports and the folds of an erased key's rows apply that filter.
Other entities' rows have no ids, so `first`, `last` and `last_n` replace the key up to the retry's event time, and are named as incomplete.

| alternative | verdict |
| --- | --- |
| Collect the ids of every erasure before its reply | Each erasure would scan the last 130 s of every partition, and fail while any partition is stalled, or during a split or a rekey. |
| Ask the event's other partitions before the append | It is exact. It needs a request between leaders on the write path, and a hash of every key of every record for minutes after each erasure. Not built. |
| Delay the duplicate's acknowledgment until the filter has the id | Built, and discarded. A read after the acknowledgment was right, but one during the retry still counted it. Acknowledgments are in order, so an unrelated write of that partition took 261 ms instead of 8 ms in the simulator, and would need a metadata leader. |

**What remains.** The retry counts as a later event until the leader's next report has reached the catalog, which takes under 1 s in the simulator (`ErasureLimitsTest#retryOfAPartialWriteDoesNotCountForAnInstant` and `#retryOfAPartialWriteShowsNoKeyUnderAnotherEntityForAnInstant`, expected failures).
It counts until the batch if that leader fails first, or never gets the retry. The same holds if only another entity had the copy, and that copy itself arrived after the erasure.

**Cost.** The collection reads and hashes those fields, for the records since the batch's first erasure. While an erasure is pending, a duplicate of an earlier event costs one hash for each key, and a retry of an erased one a metadata write. The report needs feature level 4, and adds `maxRetryTimeMillis` to the metadata.

**Test.** `ErasedResendTest.partialWriteBeforeTheErasureIsErasedUnderAllEntities`, `retryOfAPartialWriteIsErasedBeforeTheBatch`, `retryOfALaterEventIsNotErased` and `retryOfAPartialWriteAfterTheBatchStoresNoKey`.

## A late event after the batch

**Open.** A review found it, and the simulator reproduced it. An event that is dated before the erasure arrives after the batch, reaches only some keys, and is retried with a new time. Under the other keys, the retry stays a later event.
After an erasure's collection its ids are final, since replicas would otherwise rewrite their segments differently.

**A failed attempt** let leaders report such a retry, and the metadata leader repeat the erasure under a new id, with that event's id. In the simulator:

| first attempt reached | today | prototype |
| --- | --- | --- |
| Only the card | The merchant shows the key. | Right |
| Only the merchant | The card counts the retry. | The same. The merchant's copy has the surrogate, so the retry is a conflict, which it does not report for the card. |
| Both | Right | Another merchant's `last` of a true later event became the surrogate, and a new batch was due. |

The card's leader cannot tell the first line from the last, which is the common one. So each retry of a late event would mask the key's later events for a day, and cost a rewrite of all history. Only a request between leaders before the append avoids that.

**Tests.** `ErasureLimitsTest#retryOfAPartialWriteThatArrivedAfterTheBatchDoesNotCount` and `#retryOfAPartialWriteThatArrivedAfterTheBatchShowsNoKey` are expected failures.

## Other limits from that review

| limit | verdict |
| --- | --- |
| A batch keeps 100,000 ids for each partition, and stores them only when it starts. | Both reproduced; see [their fix](erased-event-ids-omitted.md). |
| An export that started before an erasure has the key. | It is concurrent with the erasure, and ordered before it. Rows that it has already received cannot be recalled. An open scan could return the key from its log entries even after `COMPLETE`; it now ends when a batch starts (`ErasureTest.openScanReturnsNoPageOnceABatchHasStarted`). |

[What backups and the store keep](store-keeps-erased-key.md) has the others.
