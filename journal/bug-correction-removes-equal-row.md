# A correction removes another row with its value (open)

**Found by** an independent tester (a model). Three rows of one second have the values US, FR and US, and only the first arrives live. `first` is then US instead
of FR. `last_n` has the right values, in another order.

**Cause.** Rows hold no event ids, so a correction removes the newest row of its second with the feature's value.

**Not built.** Removing the oldest would fail if the third row arrives instead. A hash of all of a group's values would make a feature depend on its group.
A fix needs a hash of the event id in each replaceable row's update, in `RecentValues` and in `FirstCandidates`, and the id column in replays of ordered features.

**Test.** `TimeCorrectionTest#correctionRemovesItsOwnRowAmongEqualValues` is an expected failure.
