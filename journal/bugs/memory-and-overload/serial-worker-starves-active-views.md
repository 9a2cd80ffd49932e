# Active views with cheap expressions stayed `REFUSED`

Found by an independent tester (a model), as a regression of [the limit on worker results](worker-results-exhaust-heap.md). With index nodes, 20 views
and 100 events a second of 30 KB, over 90% of the last view's reads were refused, with no recovery.

The cost estimate is an upper bound, so cheap projections can go to the worker. It ran one task for each round trip through the event loop, and this load
needed about 2,300 a second.

`ProjectionQueue` replaces the serial executors. A round trip now takes up to 64 waiting tasks, and ends once their results reach 64 KiB. So the heap, and a
congested link, hold at most that much more than before. The unfinished tasks keep their position.

Rejected: a tighter estimate alone, since some expression will always be overestimated. A second tester found that the script still failed with batches alone.
It passes since the estimate also looks through `coalesce`. It now [looks through `substring` and `CASE`](long-like-pattern-stalls-nodes.md#cheap-uses-counted-as-scans) too.

In one run of five nodes on three shared cores, the tester's script passed. That view's refusals in four periods of 6 s were 12 of 18, 21 of 39, 1 of 183 and
0 of 297, so the start of the load is still worse than in c74e9a4. Cost: a finished result waits for the later tasks of its batch.

Test: `ProjectionQueueTest`.
