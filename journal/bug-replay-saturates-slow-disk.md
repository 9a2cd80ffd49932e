# Background work saturated a slow disk

**Found by** the experiments on [admission](admission-control-law.md) and [history copies](history-copy.md), as acknowledgments of 3 and 8.8 s.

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

**Left.** Sealing, merges of rows and recovery have no limit. At 4 MiB/s, a run without replays reached 1.6 s, so live traffic alone fills that disk. Such a
delay can become the baseline, and replay then keeps the queue from draining. `SaturatedDiskTest` has that as an expected failure.
