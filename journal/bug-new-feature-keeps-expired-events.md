# A new windowless `last` kept expired events

**Found by** the [audit](promise-audit.md), after which the manual and the check were weakened, and again by an independent
tester (a model): 100 of 100 keys had a value that had expired 15 s before the `apply`.

**Cause.** A new feature started at the retention horizon, which trails the retention by at least a thirtieth of it.

**Fix.** A windowless feature starts at the later of the horizon and the `apply`'s time less the retention. That time is in the
catalog, so replicas agree. The manual and `bench/audit/schema_changes.py` have the promise again, and the simulator checks it.

A window still starts at the horizon. Its oldest bucket may begin before the retention by the documented formula, and a cutoff
there would make a new feature disagree with that formula. Existing features keep their times.

**Cost.** Replacing a windowless `last` by one that keeps other values needs `--force` on a young stream too, since it now can
lack values.

**A regression.** To let a [longer retention](bug-longer-retention-refuses-events.md) admit earlier events, the features of a young stream got no minimum event time. That brought this bug back
for a stream's first thirtieth of its retention, and a test pinned it. The first tester's script showed it again.

From feature level 4, such a windowless feature skips a range instead: the records that were stored and expired at its `apply`. Earlier events that arrive later count.
A range from fast clocks is repaired in the same way. Before level 4, the feature has a minimum time, as in 0.3.0.

A review (a model) found that comparing only the ends let `promote` drop values without `--force`: after a longer retention, the active feature counts events before the end of its own range.
`promote` now compares the minimum times, and each range that the active feature lacks.

**Tests.** `VersionRulesTest`, two of whose cases had pinned the horizon and now pin the retention, `FeatureChecker`, `YoungStreamPromotionTest` and `PrematureFeatureTest`.
