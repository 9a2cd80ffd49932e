# `last` differs from the newest value of `last_n` (open)

**Found by** an independent tester (a model). Live event 1 is dated 4 s ahead, live event 2 follows 2 s ahead, and backfill row 3 is dated
between them. `last` is 3, `first` is 1, and `last_n` is [2, 1, 3]. The previous release gives [3, 2, 1], so the disagreement is a
regression of [the fix for fast clocks](bug-fast-clock-misorders-events.md). That fix stays, since its bug needs only one fast clock.

**Cause.** The order is cyclic: 1 < 2 by acceptance, and 2 < 3 < 1 by event time. `AnswerWriter.isOlderThanCapped` compares the row with only
as many capped values as the feature keeps, so each limit breaks the cycle at another edge.
[The earlier correction](bug-backfill-restores-superseded-value.md) applies only if event 2 has a correct time.

**Next step.** No fix was attempted. Make the row's position independent of the limit: either compare it with only the newest remaining
capped value, or store the highest event time of the displaced ones. Check the choice against `FeatureModel`, replays and retention.

**Test.** `EventOrderTest#lastEqualsNewestOfLastNWithARowBetweenFutureDatedEvents` is expected to fail.
