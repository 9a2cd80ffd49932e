# Large catalogs stalled nodes and commands

Found by an independent tester (a model).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One node's restart stalled the others for up to 19 s. | A peer encoded up to 64 whole catalogs on its event loop, for a request that was repeated every 200 ms. | An update has at most one catalog, and requests back off. | `MetadataUpdateTest`, `FetchBackoffTest` |
| A `promote` timed out after a large `apply`. | Each group compiled in one slice, on the workers that commands need. | One expression in each slice. | `LargeCatalogTest` |
| 1,000 new views never became `READY`, and live requests failed. | Housekeeping, statuses and reports visited 60,000 replicas several times a second. | 32 replays run at a time. Ticks skip groups without work, and the remaining passes take turns. | `LargeCatalogTest` |

## 1,000 views

Three nodes shared three cores, with 60 partitions and light traffic. Each row is one run, and adds to the previous one. The first
four were profiled for a part of the time.

| change | `READY` after 100 s | failed live requests |
| --- | --- | --- |
| None | 0 | 83 |
| 32 replays at a time, and housekeeping in turns | 301 | 2 |
| No reports or checks for queued versions | 531 | 0 |
| Ticks visit only deferred groups; a new replay searches for no base | 723; 981 without the profiler | 1; 2 |
| No replica or program for a queued version; shared `READY` deltas | 756; 602 in a later run | 0; 0 |
| 96 replays at a time (rejected) | 1,000 | 3 |

With 96, the first second had a stall of 1.6 s. Live traffic comes first, so the limit is 32. Once the log is sealed, about five
views finish a second, within the least allowance that admission gives. The tester's limit of 100 s is therefore not met.

## Work that grew with views and partitions

| work on the event loop | change |
| --- | --- |
| Planning visited all row stores in one step, and did so every 100 ms while chains were above their target. | 1,024 stores have a turn in each housekeeping. Planning visits those with work, or with a large share of the chains. `ManyStoresTest` counts the visits. |
| The passes over all views' replicas were one step. | Each view is a step, and skips its finished replicas. |
| Each partition's report searched all views for inactive ones. | They have a list. |

Cost: with 60,000 stores, a due merge or a busy key is found after up to 6 s instead of 3 s.

In single profiled runs on a loaded host, 478 views were `READY` after 100 s before these changes, with 2 failed requests, and 586 after, with none.
A run between them, without the skip, had 396 and 1. The unchanged script then had 438 and none. So no gain in `READY` views is shown.

**Open.** The three cores are saturated, so replay gets about its least allowance: 7 s of CPU time in 100 s, for 60 small folds a view. Each change of the catalog
is still sent whole, and decoded on every event loop; `LargeCatalogTest#changeOfOneViewDoesNotSendTheOthers` is expected to fail. A fix needs a new format
of deltas. A scrape of the metrics, and eviction at `memory_limit`, still visit every store.

## The cost of a small build

The rate fell from up to 19 views a second to about 4 when the logs were first sealed. From then on, each build opened a small segment and read it with direct I/O,
out of an allowance of 0.05 cores. Folds now keep segments of up to 16 KiB whole in the lookup cache (`SmallSegmentCacheTest`). Pages are still checked against their
checksums. Scrubs, merges and copies read the disk, so only they find damage that appears after a file was cached.

These are single runs on a loaded host:

| change | `READY` | failed live requests |
| --- | --- | --- |
| None (profiled) | 376 after 65 s | 0 |
| A: no statuses, copies or synced bases for a short log (profiled; dropped, since it showed no gain) | 392 after 65 s | 0 |
| A, and a least allowance of 0.25 cores (rejected: live traffic pays for it) | all after 92 s | 1 |
| A, and a prototype of the cache | all after 74 s | 0 |
| The cache alone, which was kept; the tester's script, twice | all within 100 s; 778 after 100 s | 1; 0 |

So the script still fails. The one refusal was a read that waited for 1 s; its cause is unknown.

## Cost

A 33rd replay waits for an earlier one, even if that has a low rate cap. `replay pause` frees its turn.

## Takeovers under a rate cap

These changes shifted the timing of `SharedReplayTest`, which then folded 7,405 events instead of 6,000. A capped node runs its
folds in order, so the waiting ones looked stalled, and peers spent the cap on them again. A peer with any fold at the cap's rate is
no longer slow. Judging each fold by that rate was tried first, and changed nothing.
