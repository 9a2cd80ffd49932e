# A long `LIKE` pattern stalled every node

**Found by** an independent tester (a model). Matching a field of 170,000 spaces against one of 85,000 took 7 s on the event loop.

**Cause.** Backtracking is quadratic. `trim` with a set of characters was too.

**Fix.** A pattern over 64 bytes goes to `LongPatternMatcher`, which finds each segment between two `%` once. A literal segment
takes linear time. A segment with `_` is tested at 64 positions in each operation, so its worst case is still quadratic, with a
64th of the steps. `trim` uses binary search. A step limit was rejected, because it would change results.

**Cost.** A long pattern allocates arrays of code points for each event.

**Test.** `EdgeCaseEvaluationTest`.
