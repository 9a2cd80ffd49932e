# A correction removed another row with its value (open for rows from before finalization)

**Found by** an independent tester (a model). Three rows of one second have the values US, FR and US, and only the first arrives live. `first` was then US instead
of FR. `last_n` had its values in another order.

**Cause.** Rows held no event ids, so a correction removed the newest row of its second with the feature's value.

**Fix.** The update of a replaceable row or a correction has a 28-bit hash of the event id. `FirstCandidates` and the `RecentValues` of a `last_n` store it, and
a correction removes only an entry with its hash and value. Two ids collide once in 2^28 pairs, and matter only with the same key, second and value.

| risk | why it is safe |
| --- | --- |
| Replays differ from live folds. | Segments have the ids and the marks, and a replay of a `first` or `last_n` reads both. |
| c74e9a4 cannot read the hash. | Only records of feature level 2 have one. Other entries keep their encoding. |
| A `last_n` has displaced the row, and removes one without a hash. | Rows without a hash are earlier in the log, so they were displaced first. |

Removing the oldest row would fail if the third arrives instead. A hash of all of a group's values would make a feature depend on its group.

**Cost.** For each kept whole-second row, 4 bytes in a `first` and 7 in a `last_n`. Replays of a `first` or `last_n` read the id and source time columns, which was not measured.

**What cannot be fixed.** Below level 2, a `last_n` has the form that c74e9a4 writes: ranks and values. The rows (a, US), (b, FR), (c, US) thus give the same state as
(c, US), (b, FR), (a, US). After the correction of `a`, the first must answer [US, US, FR] and the second [US, FR, US]. No function of the state and the correction gives both.

**Tests.** `correctionRemovesItsOwnRowAmongEqualValues` in `TimeCorrectionTest` and `CorrectionFoldTest`; `scripts/mutate corrections`.
`CorrectionFoldTest#rowFromBeforeFinalizationIsFoundAmongEqualValues` is an expected failure.
