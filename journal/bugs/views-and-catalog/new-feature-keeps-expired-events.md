# A new windowless `last` kept expired events

**Found by** the [audit](../../promise-audit.md), after which the manual and the check were weakened, and again by an independent
tester (a model): 100 of 100 keys had a value that had expired 15 s before the `apply`.

**Cause.** A new feature started at the retention horizon, which trails the retention by at least a thirtieth of it.

**Fix.** A windowless feature starts at the later of the horizon and the `apply`'s time less the retention. That time is in the
catalog, so replicas agree. The manual and `bench/audit/schema_changes.py` have the promise again, and the simulator checks it.

A window still starts at the horizon. Its oldest bucket may begin before the retention by the documented formula, and a cutoff
there would make a new feature disagree with that formula. Existing features keep their times.

**Cost.** Replacing a windowless `last` by one that keeps other values needs `--force` on a young stream too, since it now can
lack values.

**A regression.** To let a [longer retention](longer-retention-refuses-events.md) admit earlier events, the features of a young stream got no minimum event time. That brought this bug back
for the first thirtieth of a stream's retention, and a test pinned it. The first tester's script showed it again. A windowless feature of an existing stream now has that time at any age, as in 0.3.0.

**Failed attempt.** 6e005a6e kept both: such a feature skipped only the records that were stored and expired at its `apply`. A review and an independent tester (models) found four defects in it.

- A longer retention brought those records back for other features and for duplicate detection. So the `last` stayed null beside a count of 1, and no backfill could repair it.
- A rekey's copies have later log append times, so an added key kept the expired row.
- `promote` compared the ranges' ends, which passed one loss of history and reported another that did not exist.

**Open.** A longer retention refuses the events that such a feature would ignore, on a young stream as on any other. A new window then still counts the events between the horizon and that limit,
which the `last` ignores. The tester's script shows that on 0.3.0 too. Starting such a window at the limit was not tried.

**Tests.** `VersionRulesTest`, two of whose cases had pinned the horizon and now pin the retention, `FeatureChecker` and `YoungStreamPromotionTest`.
`RetentionChangeTest` has an expected failure for each open part.
