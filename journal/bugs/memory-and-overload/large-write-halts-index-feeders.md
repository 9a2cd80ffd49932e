# One write halted the feeders of index nodes

**Found by** an independent tester (a model). With 150 views of a 4 KB field, a write of 1 MiB halted all replica nodes, and again after
their restart. With 20 computed strings in one view, the same write got 80 KB rows refused as oversized.

**Cause.** A feed sent one log entry's updates for all active groups as one message, here 150 MiB, and a peer frame has at most 128 MiB.
The only guard was by group: beyond 16 MiB, `Projector` dropped computed strings, which caused the second symptom. A replica's own
processor deferred a group beyond 1 MiB, but had no limit for the sum of up to 1,024 groups either.

**Fix.** `Processor` limits the sum to 4 MiB, and detaches the group whose update crosses it. The feed treats such a group as it already
treated inactive ones: it follows record by record, at its own watermark. These steps add about 4 MiB to a batch at most, and an active group
that is behind keeps its entries in the log. `Projector`'s guard is removed. No message has changed, since batches already listed the lagging groups.

**Cost.** The updates of a group that overflows are computed twice, up to 1 MiB of them.

**Test.** `LargeFeedTest`.

`RowStoreTest` had pinned the dropped strings, and now requires them. `LargeFeedTest` has taken over its bound on the size of a batch.

**Upgrade from the crash loop.** On release c74e9a4, all three replica nodes had halted twice. They started on this build beside the running index nodes of c74e9a4. All 5,000 acknowledged events were read, and the 256 of the large write.
Each key's count was right, and no node exited.
