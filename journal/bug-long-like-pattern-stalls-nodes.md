# A long `LIKE` pattern stalled every node

**Found by** an independent tester (a model). Matching a field of 170,000 spaces against one of 85,000 took 7 s on the event loop.

**Cause.** Backtracking is quadratic. `trim` with a set of characters was too.

**Fix.** A pattern over 64 bytes goes to `LongPatternMatcher`, which finds each segment between two `%` once. A literal segment
takes linear time. A segment with `_` is tested at 64 positions in each operation, so its worst case is still quadratic, with a
64th of the steps. `trim` uses binary search. A step limit was rejected, because it would change results.

**Cost.** A long pattern allocates arrays of code points for each event.

**Test.** `EdgeCaseEvaluationTest`.

**Still open.** An independent tester (a model) put one `_` into the 85,000-character pattern, and stalled all nodes for about 5 s through an
inactive version with 15 such features. The guard of inactive groups assumes a linear cost. No fix is built; the next step is to search for a
segment's literal pieces in linear time. `WildcardPatternCostTest` is the expected failure.
