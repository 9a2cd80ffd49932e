# `first` kept a whole-second row's time (open for rows from before finalization)

**Found by** an independent tester (a model), with [the same fault in `last`](truncated-row-hides-live-time.md). Events at .100 and .900 gave `first` the later
one if that had been imported with a whole-second time before it arrived live. `first` then disagreed with `last_n`.

**Cause.** A bucket held one value, so the row had displaced the one that should follow its correction.

**Fix.** From feature level 2, a whole-second row is stored as replaceable. In the bucket it ranks behind every other value. `FirstCandidates`, a further section of
the row, keeps the rows of each bucket's earliest second, and its oldest correction. A correction removes its row there, and an answer takes the oldest of both sections.

| risk | why it is safe |
| --- | --- |
| Replicas, bases and replays disagree. | The mark is in the log and in segments, so no fold depends on when a node learned of the level. |
| c74e9a4 cannot read the section. | It is last, and without marks it is empty, and takes no bytes. |
| A later second's row is needed. | A correction stays in its row's second, so it is older than that row, and in the same bucket. |
| A correction and a live event have one time. | A correction is kept only if the bucket has no value up to its time, so a kept one is first in the log. |

**Cost.** Not measured: one more value in each bucket that has such a row, an extension for each such update, and the source time column in replays of a `first`.

The section first had objects for each second, of about 160 bytes. An independent tester (a model) found that 150,000 rows then made a key with a
resolution of 1 ms oversized. It now keeps encoded pages of 64 s, and decodes one at a time, which takes under 12 bytes for a small number.

A tester's lead was that 256 long strings in each bucket could do the same. They did: 28 dates with 256 rows of 4 kB each made a key `REFUSED`
on three nodes with 640 MB heaps. A second now keeps no
further row once its values take 4 KiB, which 256 numbers never reach. The cost is that a `first` of strings becomes incomplete after fewer corrections:
two for such strings, and about 100 for UUIDs. `CorrectionFoldTest#longStringsOfOneSecondTakeLittleHeap` shows it.

## What cannot be fixed

Of `k` rows in one second, any `k - 1` can be corrected, so an exact `first` needs all `k` values. An export with only dates would then make a busy key's row
oversized, which refuses all of its features. The section keeps 256 and counts the rest. If only those remain, the answer names the feature as incomplete.
An independent tester (a model) found that mark missing if an older live event had displaced every correction. It no longer needs a kept value.

For a row from before finalization, the stored bucket is the same whatever value the row displaced, so no function of it and the correction gives that value. Below
level 2 the bucket must keep the form that c74e9a4 reads. Only a replay could recover the value, and it would then change a served value with no new event.

**Tests.** `TimeCorrectionTest#firstFollowsTheLiveTime`, and `CorrectionFoldTest`, which compares three resolutions with a sort; `scripts/mutate corrections`.
`firstFollowsTheLiveTimeOfARowFromBeforeFinalization` is an expected failure.
