# A row stays in a feature that leaves its correction out (open)

**Found by** an independent tester (a model), from the code, and reproduced in a unit test. A `first` has `where: event_time % 1000 < 500`. A row at .000 passes it,
and its live event at .900 does not. The row stays in `first`, and by the same rule in `last` and `last_n`. Only an expression whose result changes within a second has this effect.

**Cause.** A correction removes its row only if it adds a value. The feature thus answers for the accepted row, as a `count` with that `where` does.

**Why no fold of bounded size can remove the row.** Import `k` rows that pass the filter, in `k` seconds of one bucket. Corrections that do not pass it can then remove
any `k - 1` of them, and `first`, `last` and `last_n` must answer the remaining one's value. The corrections say nothing about that value. So the state before them must
determine all `k` values, and it grows with every imported row. For a `last` without a window, that is every retained row. A busy key would become
[oversized](../disks-and-recovery/first-keeps-truncated-time.md), which refuses all of its features. A correction that does pass is safe, since it takes its row's position among other seconds.

| option | why not |
| --- | --- |
| Remove the row anyway. | `first` would answer null, or a later bucket's value, while an older row remains. |
| Mark the input as failed. | Correct counts and sums with that input would be incomplete too, and a `last` without a window would stay so. |

**Test.** `CorrectionFoldTest#correctionOutsideTheFilterRemovesItsRow` is an expected failure.
