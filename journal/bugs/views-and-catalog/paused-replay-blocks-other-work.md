# A paused replay blocked backfills and deletion

**Found by** an independent tester (a model).

**How it showed.** After `replay pause`, a backfill of any stream hung in one partition. Expired events stayed on disk until the
replay was resumed or cancelled.

**Cause.** A backfill's lookups had their partition as the job id, in the class whose throttles are stored by group id. A paused
`BuildTask` kept its snapshot of all the partition's segments.

**Fix.** Those lookups have one job of their own. A paused build is cancelled as soon as it delays the deletion of a segment, or
another task waits for heap. It resumes from its newest base, as after a restart.

**Rejected.** Cancelling at every pause, which would discard the running fold even when nothing needs what it holds.

**Cost.** A cancelled build repeats the work since its newest base. All backfill lookups together get the worker time of one replay.

**Test.** The three tests of paused replays in `FoldHeapTest`.
