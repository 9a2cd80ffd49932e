# The dashboard's comparison failed on a large example

**Found by** an independent tester (a model). If the two values of one differing feature had over 8 KiB, such as 105 UUIDs each, Compare showed a JavaScript error instead of its table.

**Cause.** The bound on the memory of `compare` omits such an example's `values`. The command allowed for that, and the page, its only other reader, did not.

**Fix.** The page then shows the key alone.

**Test.** `DashboardDisplayIntegrationTest.comparisonShowsAnExampleWithoutValues`.
