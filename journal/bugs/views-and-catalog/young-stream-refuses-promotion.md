# `promote` needed `--force` on a stream with no expired event

**Found by** an independent tester (a model), as a regression of [another fix](new-feature-keeps-expired-events.md). A changed
windowless `last` gave 409 on a stream that was seconds old.

**Cause.** The new feature starts at its `apply` less the retention, so always after the active one. The catalog cannot tell
whether an event lies between the two.

**Fix.** Each replica tracks the oldest event time of each stream, and reports the inactive versions that exclude none of its
events. `promote` accepts the later start if a majority of every partition reports the version. This applies only while the
version's windowless features read streams that are too young to have deleted an event.

Exempting all young streams would hide a real loss after a backfill of the whole retention. Inheriting the active feature's
start would bring the expired events back.

**Cost.** One more pass over the record headers of each appended batch, which was not measured, and an optional component of
`NodeReport`. Without the reports, as from older nodes or just after an election, `promote` still refuses.

**Test.** `YoungStreamPromotionTest`.
