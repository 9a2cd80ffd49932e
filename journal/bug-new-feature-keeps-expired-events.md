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

**Tests.** `VersionRulesTest`, two of whose cases had pinned the horizon and now pin the retention, and `FeatureChecker`.
