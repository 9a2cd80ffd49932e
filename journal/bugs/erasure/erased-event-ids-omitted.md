# The resend of a future-dated event stored an erased key again

**Found by** a review, and reproduced in the simulator, in two cases.

| case | cause | fix |
| --- | --- | --- |
| A partition had over 100,000 such events in a batch. | One report and one metadata delta had to hold all ids. | The leader reports the ids that the catalog lacks in pages (`ErasedIdPages`), and a delta has only the added ids. |
| A cluster was restored from before the event, and the batch had not started. | Only a batch stored the ids. | The node that takes the command scans the key's future-dated events, and stores their ids before it answers (`FutureEventReader`). |

Letting the leaders store the ids would need a scan in every partition, since they know only the key's hash, and the answer could not wait for them without more metadata writes.

**What remains.** The whole metadata must fit in one peer frame, so paging stops at 4,000,000 ids in the cluster. Removing that limit needs masked aliases in history for those events, which was not built.
It cannot be a refusal, since the ids are counted after the erasure is accepted. Holding the batch until ids expire would keep every other erasure's key in the files for weeks. Covering the key's events by time instead would drop later ones.
A higher limit failed too: [8,000,000 ids make the metadata exceed a peer frame](erasure-count-and-waits.md).

**Costs.** With an object store, an erasure takes one scan of all streams of its entity, which needs no slack, and of which a shard admits one beyond the heap share of scans. While the key's partition is down, the key is erased but the command fails after 20 s.

**Two regressions**, both found by an independent tester (a model).

- The command first scanned each stream in turn, which took 11 to 19 s of its 20 s for 1,000 streams. From feature level 4 it is one scan (`EventSelection.ALL_STREAMS`). Release 0.3.0 refuses that query, so until `finalize-upgrade` each stream still takes a scan.
- A metadata leader of 0.3.0 reads only a last page, so a batch with several pages waited until that node was upgraded. Below feature level 4 a partition now reports one page, with the limit of 100,000 ids that 0.3.0 has, and a warning.

**Tests.** `ErasureScanTest`, `ErasedResendTest#batchKeepsTheIdsOfAllFutureDatedEvents`, `ErasureIntegrationTest#restoreBeforeTheBatchSuppressesTheResendOfALostEvent`, and `ErasedIdPagesTest`, whose `fullFilterOmitsNoId` is expected to fail.
