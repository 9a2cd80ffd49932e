# Background work saturated a slow disk

**Found by** the experiments on [admission](../../admission-control-law.md) and [history copies](../../history-copy.md), as acknowledgments of 3 and 8.8 s.

**Cause.** Each class of background work had its own minimum of 4 or 8 MB/s, which grows tenfold for overdue work. Where their sum exceeded the disk's spare
bandwidth, its queue grew until no slack was left. Work at its minimum also counted as idle, so that delay became the baseline. In a model of one disk queue,
WAL syncs reached 1.04 s.

**Fix.** `DiskSaturationLimit` scales all minimum byte rates, down to 2%, while syncs or live lookups take over 100 ms. It accepts a longer delay as the
baseline only after 3 s at that 2%.

**Failed attempts.** Learning the baseline at once learned the queue that was still draining. Leaving the main byte limit to grow meanwhile caused a burst,
and syncs of 2.7 s, whenever the scale returned to 1.

**Cost.** A sync of over 100 ms returns the byte limit to 4 MB/s, from which it needs 1 to 2 s to recover. On a disk that is that slow by itself, replay,
backfill and history copies nearly stop for about 5 s, until they have learned it.

**Test.** `SaturatedDiskTest`.

**Result.** Three processes ran `kestrel.yaml` with uncapped replays. A preloaded library gave each a disk queue of a fixed bandwidth for 40 s. In one run
each, the slowest acknowledgment went from 398 to 358 ms at 8 MiB/s, and from 4.2 to 2.6 s at 4 MiB/s. History copies were measured only in the model.

**Left.** Sealing, merges of rows and recovery have no limit. At 4 MiB/s, a run without replays reached 1.6 s, so live traffic alone fills that disk. 

## A live burst's queue became the baseline

Replay then held the queue at that length. The baseline is now the mean delay, with three rules:

| rule | without it |
| --- | --- |
| It is not learned while the delay falls by a tenth in 3 s. | A draining queue is learned again. |
| It is discarded when the minimum rates must be halved to hold it. | Syncs stayed at 740 to 800 ms in three of four modelled bursts. |
| It is discarded when slack runs out. | The slack cutoff held syncs at 1 s, below the target, so the limit never acted. |

Testing single samples for a fall stopped replay for 30 s on a disk with jitter. So did, for 7 s of 60, a baseline that was learned in 0.3 s.
