# `last` differed from the newest value of `last_n`

**Found by** an independent tester (a model). Live event 1 is dated 4 s ahead, live event 2 follows 2 s ahead, and backfill row 3 is dated
between them. `last` was 3, `first` was 1, and `last_n` was [2, 1, 3]. The previous release gives [3, 2, 1], so this was a
regression of [the fix for fast clocks](../clocks-and-sources/fast-clock-misorders-events.md).

**Cause.** The pairwise rules were cyclic: 1 < 2 by acceptance, and 2 < 3 < 1 by event time. The merge compared the row with
as many capped values as the feature keeps, so each limit broke the cycle at another edge.

**Fix.** One total order. Live events keep their order. A row follows the newest live event that has a lower event time. That position
rises with the row's time, so rows keep their order too. [The earlier correction](../backup-and-restore/backfill-restores-superseded-value.md) is a case of this rule.

| function | what the order needs | where it is |
| --- | --- | --- |
| `last`, `last_n` | The next live event, in a merge from the newest. | Rows and retention already kept it. |
| `first` | The lowest event time of the window's live events. | The main section, which has capped values too, by event time. |

The order depends only on the set of a feature's events, and each pruning rule keeps what it needs, so replicas, bases and replays agree.

| option | why not |
| --- | --- |
| A row precedes the oldest live event with no lower event time. | A `last` would need live values that a row has displaced. One event 5 minutes ahead would defeat the rows of those 5 minutes. |
| Keep each bucket's lowest event time in the capped section of a `first`. | Built first. Its mutants survived, since the main section has that time. |
| Store the highest event time of the displaced capped values. | A late live event can supersede any prefix of them, so one number is not enough. |

**Cost.** A row can pass a live event with a higher event time, but only
one that a live event older than the row has passed.

**Tests.** `EventOrderTest#lastEqualsNewestOfLastNWithARowBetweenFutureDatedEvents`, and `EventSelectionTest#allFunctionsAndLimitsUseOneOrderOfRowsAndLiveEvents`,
which compares 400 random histories with a sort. `backfillRowDisplacesNoLiveEventWithAHigherEventTime` had exempted only the values behind a
correctly dated older event, which is the cyclic rule. It now exempts those behind any older event. The simulator's model and `bench/audit/check.py` have the same order.
