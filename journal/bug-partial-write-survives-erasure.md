# A partially written event survived its erasure

**Found by** a review, and reproduced in the simulator. Only the merchant's partition had an event before the card's erasure. Its retry had a later time, so the card kept it after `COMPLETE`.

**Cause.** A batch collected event ids only from the erased key's own records.

**Fix.** `ErasedIdSelector` also reads the key fields of other entities' records. Until the batch, the event still counts for the key.

**Cost.** The collection reads and hashes those fields, for the records since the batch's first erasure.

**Test.** `ErasedResendTest.partialWriteBeforeTheErasureIsErasedUnderAllEntities`.

## Other limits from that review

| limit | verdict |
| --- | --- |
| A batch keeps 100,000 ids for each partition, and stores them only when it starts. | Both reproduced; see [their fix](bug-erased-event-ids-omitted.md). |
| An export that started before an erasure has the key. | It is concurrent with the erasure, and ordered before it. Rows that it has already received cannot be recalled. An open scan could return the key from its log entries even after `COMPLETE`; it now ends when a batch starts (`ErasureTest.openScanReturnsNoPageOnceABatchHasStarted`). |
| A reader of the store can test a guessed key. | A restore gets only the store, and must decide for any key whether it is erased. A reader can do the same. A secret outside the store would prevent that, and losing it would prevent every restore. It was not attempted. |
| Without a store, a restore or `recover metadata` undoes an erasure. | If every disk that knew it is lost, the remaining state equals one in which it never happened. If such a disk survives, its erasures could be carried over; that was not attempted. |
| Earlier backups keep the key. | They are immutable, and a restore applies the erasure. Rewriting them is possible in principle, and was not attempted. |

Checked by a review (a model): the guessed key is a choice, and not unavoidable, since `restore` also reads `node.yaml`, which could have the secret. The argument without a store holds only if no disk with the erasure survives. Earlier backups are open.
