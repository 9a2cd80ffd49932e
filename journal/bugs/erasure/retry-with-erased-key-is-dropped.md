# An erased key lost a later event that retried another key's event

**Found by** an independent tester (a model). A regression from 0.3.0, caused by the [report of retries](partial-write-survives-erasure.md).
An order was written with card A, card B was erased, and the order was retried with card B and a new time. B counted 0, although that was its first event with the id.

**Cause.** The device's leader took the erasures from the retry's fields and the time from the earlier copy, which had another card. It reported the id as one of B's erased events.

**Fix.** If the fields differ, a leader reports the retry only for the erasures of the record's own key, which the copy certainly has.

**Cost.** If only another entity has the first copy and the retry changes a field, the retry counts for the erased key until the batch, which compares the stored keys.

**Test.** `ErasedResendTest#retryThatChangesToAnErasedKeyIsALaterEvent`
