# The results of projection workers exhausted the heap

Found by an independent tester (a model). With 8 views of 250 computed strings, one write of 1 MB ended three nodes with 384 MiB. Each deferred group of each
partition had a [worker's result](costly-backfill-refuses-live-traffic.md#one-costly-record) of 2 MB, which waited for the event loop.

Applying each result in its callback was tried first. One node still exited, probably since the callbacks queue up too. A node's replicas now also run these tasks one at a time.

Cost: costly records use one worker of a node.

## Feeds

With three index nodes, the same write still ended two replica nodes. Each group of each subscription had a result of its own.

A serial executor alone would not do, since a feed's result also waited for space on its link. So a result now exists only during its task's callback, which
applies or sends it. A feed's task starts only while its link has space, and then takes its turn with the replicas' tasks. The heap holds one result of the active
groups and one of the inactive ones, and a link exceeds its limit by at most those. A task is cancelled when its group or subscription ends.
A batch names each deferred group's offset, so sending one group's step alone changes no watermark.

In two runs, no node exited, and another view was then `FRESH` for all keys. In one, six nodes on three cores took 158 s to serve the 1.9 GB of rows.
Cost: the feeds share the one worker too.

Tests: `ProjectionWorkersTest`, with and without index nodes, and `ProjectionQueueTest`.
