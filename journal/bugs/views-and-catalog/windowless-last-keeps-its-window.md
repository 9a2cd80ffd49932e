# A windowless `last` with `where` keeps its window after a longer retention

**Found by** an independent tester (a model). **The manual was corrected; the behavior is unchanged.**

The manual said that such a feature's window is the retention. It is the retention at the version's first `apply`, and a new version with the same text takes the longer one.

A version never changes, so that a model gets the features on which it was trained. A window that followed the retention would also change its default resolution, and with it
past answers that `explain` and training sets must reproduce. A stored definition does not record whether its file omitted `window`, so existing versions could not follow it either.

**Test.** `RetentionChangeTest.versionKeepsTheWindowThatItTookFromTheRetention`.
