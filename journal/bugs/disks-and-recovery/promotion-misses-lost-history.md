# `promote` missed lost history

**Found by** an independent tester (a model). A sum of `coalesce(amount_usd, amount)` was replaced by one of the new field
`amount_usd` without `--force`, and fell from 1,010 to 10.

**Cause.** The active feature was assumed to start with the newest field that it names. A derived sum of an old and a new
feature had the same fault.

**Fix.** The active feature has older history unless `NullAnalysis` proves that it skips every event without the newer fields.
Taking its oldest field instead would ask for `--force` between `amount + fee` and `fee`. An unchanged `value` and `where` lose nothing.

A second tester then took a derived `p + q + f` from 1,021 to 22. `p` moved to the new field, but counted as kept, since `q` had its expression with another
window. A changed input is now also compared with every other input whose definition changed. So two changes in one derived feature can need `--force` where neither alone does.

**Cost.** Any edit of an expression such as that `coalesce` needs `--force` until the field fills the window.

**Test.** `VersionRulesTest`.
