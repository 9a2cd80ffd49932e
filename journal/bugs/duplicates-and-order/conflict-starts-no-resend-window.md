# The retry of a conflict with a backfill row counted twice

**Found by** an independent tester (a model). A live event conflicted with its imported row, which lacked a field. Its immediate retry with a new time was accepted.

**Cause.** Only a live record starts the 2 minutes, and [a conflict's alias](resent-duplicate-counts-twice.md) never did, even as the first live copy.

**Fix.** Outside any window, that alias has a kind that starts one. A reserved batch tag marks its slot, so that it still prevents no correction. It costs nothing more.

**Test.** `TimeCorrectionTest#conflictWithARowStartsTheResendWindow`.
