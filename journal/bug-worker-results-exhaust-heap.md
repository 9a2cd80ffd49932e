# The results of projection workers exhausted the heap

Found by an independent tester (a model). With 8 views of 250 computed strings, one write of 1 MB ended three nodes with 384 MiB. Each deferred group of each
partition had a [worker's result](bug-costly-backfill-refuses-live-traffic.md#one-costly-record) of 2 MB, which waited for the event loop.

Applying each result in its callback was tried first. One node still exited, probably since the callbacks queue up too. A node's replicas now also run these tasks one at a time.

Cost: costly records use one worker of a node. The feeds of index nodes are unchanged, and may have the same fault.

Test: `SerialExecutorTest` covers the executor. Only the tester's script covers its use.
