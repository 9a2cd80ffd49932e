# The heap shares, with the ids and cached rows, exceeded the heap

**Found by** a review.

**How it showed.** Heaps of 384 MiB held 57 MiB of ids and a full cache of 2 MB rows. Then one node got 16 MB writes from six connections,
reads of 14 MB from six more, and replays of eight views. It ended with an `OutOfMemoryError` about 30 s later.

**Cause.** Each share was a fixed part of the heap, and three limits were 64 MiB on any heap. Heap dumps showed no single owner: cached rows,
ids, request bodies, answers and decoded requests had 30 to 57 MiB each.

**First fix.** `HeapBudget` knows the resident data. Cached rows yield to the ids, the log's tail and the indexes. Background shares and
large requests yield to all of those. The limits of 64 MiB follow the heap.

**Failed attempts.** With cached rows yielding only at half of the heap, the node ended about 55 s into the load. With the fixed 128 MiB
subtracted but pending answers still at 64 MiB, it ended after about 65 s.

**Cost.** A node with many ids caches fewer large rows. A request that needs over 1/12 of the heap can get 503 for as long as the resident data
is large.

**Second cause.** The same load still ended the node in some runs. A dump at the error had 314 MiB of reachable objects:

| holder | MiB |
| --- | --- |
| Recent ids | 79 |
| HTTP bodies | 51 |
| Reads of the node's own client, reached through unanswered attempts; their limit was 24 | 40 |
| That client's writes | 32 |
| Cached rows; replay tasks; log entries | 18; 18; 16 |
| Buffers of the WAL, peer links and endpoints | 13 |

An unanswered attempt, such as a hedge, referred to its whole call. So a call kept its answers or events after its result, when no limit counted them
any longer. The shares also ignored each other, and the buffers kept their largest size.

**Second fix.** An ended call drops its features, events and callback. A read keeps its answer's times, which late responses need to rank replicas.
Each `HeapShare` adds to one total, and above its minimum takes only what that total leaves free. The minimum is one piece of work, so no share waits
for another, a replay cannot refuse all live writes, and the size limit of one request is unchanged. Those buffers are freed above 2 MiB.
A dump during the same load then had 201 MiB, though with only 41 MiB of ids.

**Its cost.** On a full heap, tasks of one kind run one at a time, and a second large HTTP body gets 503 sooner. A read allocates three more small objects.

**Third fix.** The one piece of each kind kept its size on a full heap. Folds, merges of history and the WAL's backlog now shrink with their shares, which
costs more passes. A table of ids counts while it loads (`UnreservedHeapTest#idsCountWhileTheyLoad`).

**Fourth fix.** The binary protocol's requests and the lookup cache shrink by as much as the total exceeds its budget, and small HTTP bodies follow the
large ones' current limit. The binary listener had a budget of its own, which knew no resident data. Scaling with the resident data, as folds do, was
rejected: a busy node's ids alone would have shrunk two limits that live writes depend on. The connections' equal parts do not shrink, or one maximal write
would refuse all reads. Cost: on a full heap, more filters are read from disk, and a heavy client resends sooner.

**Open.** The sum of all limits still exceeds a heap of 400 MiB. No load has shown that. These are the minimums, in MiB:

| holder | MiB |
| --- | --- |
| Ids; the log's tail; cached rows | 109; 54; 25 |
| Three folds; a merge and a load of a maximal row; small steps | 19; 50; 16 |
| Decoded requests, large and small; HTTP bodies, large and small | 46; 31 |
| Kafka's queue; pending answers; features that await encoding | 25; 25; 16 |
| Binary requests; WAL batches; the lookup cache | 38; 13; 6 |

They add up to 473 MiB before unsent answers and the indexes of chains, and nearly all are documented. So no further yielding above the minimums makes
them fit. A fix must let one kind's only piece wait for another kind's, which makes live requests wait for throttled work. That was not tried.

One permit for both a merge and a load of a maximal row was rejected by calculation. It saves 25 MiB, which would satisfy the expected failure's sum of
about 415 MiB. But that sum omits some of the table's rows, and the table would still add up to 448 MiB, while reads would wait for throttled merges.

**Tests.** `EndedCallHeapTest`, `HeapShareSumTest`, `ResidentHeapTest`, `RequestMemoryTest#residentDataRefusesOnlyARequestThatNeedsItsMemory` and
`HttpListenerTest#onlyOneMaximalBodyFitsWhileOtherSharesHoldTheHeap`. `allSharesFitInTheHeapTogether` added the shares' maximums, which shares that yield
never reach together. It moved to `HeapShareSumTest`, and adds the same terms after tasks have reserved all that they can.
`binaryRequestsAndTheLookupCacheFitBesideThose` now asks the budget for the two limits that it had as constants, and passes.
`mergeAndLoadOfMaximalRowsFitBesideThose` is expected to fail.
