# Folds exhausted the heap

**Found by** an independent tester (a model).

**How it showed.** One `apply` of 16 small views, or of one view with 1,000 `where` conditions, ended every node with
`OutOfMemoryError`, and again at each restart. A node with 24 views could not start after a clean stop.

**Cause.** The limit on folds was a count for each view. A fold held 64 sections whatever their size: a read buffer each,
and 10 KiB for each expression in each.

**Fix.** Every work class has an eighth of the heap (`HeapBudget`). A task states what its next slice needs, and `WorkQueue` runs it once
`HeapReservations` has granted that. A fold takes only the segments that fit in half of the share, and releases its
reservation at its end, so builds take turns. Large rows and a merge's list of keys enlarge the reservation. One task at a time may
exceed the share, so nothing deadlocks. Steps of up to 1/128 of the heap have a further 1/32, so that a catch-up does not queue behind long folds.

**Rejected.** One share for all classes: a replay without slack would hold what a recovery needs. Reserving the largest legal row
for every fold: four folds would fill the share at any heap size.

**Cost.** On a small heap, or with a wide view, a replay makes more passes over its base. Replays that do not fit together alternate by
fold, and not by slice. The sizes are estimates from segment summaries. One segment is the smallest step, whatever number of
streams the view reads.

**Tests.** `FoldHeapTest`, `HeapReservationsTest`, and the mutations in `heap.toml`.

**Upgrade from the crash loop.** On release c74e9a4, a replay of 16 views had ended two nodes, and two after their restart. This build finished the replays, and all 75,600 acknowledged events were read.
Each key's count was right, and no node exited.
