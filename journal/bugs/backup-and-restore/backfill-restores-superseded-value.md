# A backfill row restored a superseded live value

An independent tester (a model) found this regression of [the fix for fast clocks](../clocks-and-sources/fast-clock-misorders-events.md). Live event 1 was dated
3 s ahead, live event 2 followed with a correct time, and row 3 was dated between their event times. `last` went from 2 back to 1 on 100 of 100
keys, and `last_n` swapped the two live events.

**Cause.** The order was cyclic: 1 < 2 by acceptance, and 2 < 3 < 1 by event time.

**Fix.** A row that is newer than a live event is also newer than the capped values which that event has passed. The merge sees such an event
while it is in the main section. When it is displaced from there, the capped section keeps its rank, or removes the superseded values if the feature has no window.
A replay's `LastCombiner` and retention keep the newest live rank and record for the same purpose.

The rank is a suffix of the first capped value. The previous release ignores it, so this needs no feature level.

| option | why not |
| --- | --- |
| Undo the earlier fix. | Its bug needs only one producer with a fast clock. |
| Change only the merge. | A `last` no longer holds event 2, so its row equals that of the earlier bug. |
| Mark superseded values with one bit. | Built first. The mark must end when event 2 leaves the window, and 5 of 100 simulator seeds failed on windows of 1 s. |
| Keep the newest live values beside the rows. | The previous release cannot read a section above its limit. |
| Store the next live event's time with each capped value. | A replay combines events before it sees the row, so it would need every event. |

**Cost.** Not measured: one test for each section and update run, single-update folds while a feature has capped values, 8 bytes for each key in a replay of a `last`,
and at most one more retained record for each key, field and segment.

Rows that the previous release folded lack the rank, so the rule [starts at finalization](../views-and-catalog/rebuild-differs-after-finalization.md).

**Tests.** `EventSelectionTest` and `RetentionRulesTest`; `scripts/mutate order` removes each rule. `backfillRowDisplacesNoLiveEventWithAHigherEventTime`
had required event 1 to stay in a list that event 2 left. It now exempts only values behind a correctly dated event that is older than the row, and
`backfillRowsKeepTheOrderOfLiveEvents` checks those.
