# A long `LIKE` pattern stalled every node

**Found by** an independent tester (a model). Matching a field of 170,000 spaces against one of 85,000 took 7 s on the event loop.

**Cause.** Backtracking is quadratic. `trim` with a set of characters was too.

**Fix.** A pattern over 64 bytes goes to `LongPatternMatcher`, which finds each segment between two `%` once. A literal segment
takes linear time. A segment with `_` is tested at 64 positions in each operation, so its worst case is still quadratic, with a
64th of the steps. `trim` uses binary search. A step limit was rejected, because it would change results.

**Cost.** A long pattern allocates arrays of code points for each event.

**Test.** `EdgeCaseEvaluationTest`.

## A pattern with `_`

An independent tester (a model) put one `_` into the 85,000-character pattern, and stalled all nodes for about 5 s through an inactive version
with 15 such features. The guard of inactive groups assumed a linear cost.

- The guard now counts the quadratic worst case of each computed pattern (`WildcardPatternCostTest`).
- A segment with at most one literal piece in 64 characters is matched piece by piece, each in linear time.
- An active group [leaves such a record to a worker](costly-backfill-refuses-live-traffic.md#one-costly-record).

Matching by convolution would bound the worst case, but was estimated at 20 ms a match, which is still too much for the event loop.

The tester's script passes. In its variant with the feature in the active version, and 60 such live events in one write, no node stalls any more.
That view itself is still behind for about 1 s, which refused 2 of its 802 `latest` reads: the burst is above the capacity of three shared cores.

## Cheap uses counted as scans

The estimate counted a field under `substring` or `CASE` as a scan. Hundreds of such uses sent events of 30 KB to workers, where c74e9a4 had evaluated
them at once, and reads could be refused.

Each use now has a limit in bytes. A `substring` with literal bounds reads at most 4 bytes for each character up to its end. A limit passes to the
results of `CASE`, which copies nothing. `BETWEEN` and `CASE field WHEN` with literals are comparisons. A negative position is found from the end, and a limit passes through `nullif` with a literal. A computed position or
length, `least`, `greatest` and `IS DISTINCT FROM` still count as scans. The estimate of computed patterns is unchanged.

Like that of `LIKE 'a_'`, the limit assumes valid UTF-8. A run of continuation bytes is one character, and costs a linear scan.

Tests: `WildcardPatternCostTest#shortSubstringIsNoScan` and `onlyUsesThatMayScanAStringCount`.
