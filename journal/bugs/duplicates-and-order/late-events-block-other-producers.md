# Many late events blocked other producers

**Found by** an independent tester (a model). A developer (a model) reproduced it on three nodes with day-35 history and six CPUs. Beside `kestrel.yaml`,
three HTTP producers each sent 3,000 events a second, up to 3 days late, in one request a second for 45 s. All 135 requests got 503, 67,399 of the Java
producers' writes were not acknowledged in 30 s, and leaderships moved 1,200 times. Punctual events of other keys took at most 0.7 s.

**Cause.** The events exceed what a node's lookup worker can read. Three things spread that overload:

1. A partition's lookups ran in order. A busy key always has a late event, so all of its events waited behind the large lookups.
2. The backlog counted as a slow disk, and each transfer repeated the lookups on the next node.
3. A lookup went on after its request had timed out, so the backlog had no useful bound.

**Fix.** Lookups of 16 or more records share one scheduler job for each power of two, so smaller ones overtake them. A leader transfers only if the worker
also completes under 50 slices in 250 ms. A large lookup is answered with `THROTTLED`, which clients retry, while its partition has one that is over 1 s old.

**Test.** `LookupBacklogTest`.

**Result.** In one run after the fix, no Java write was refused, the slowest took 989 ms, and no lookup moved a leadership.

The large requests still exceeded the one lookup worker: their median was 3.8 s, and 48 of 135 got 503. [Four workers](../../backlog.md) ended that.
