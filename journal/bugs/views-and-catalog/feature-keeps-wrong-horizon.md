# A feature kept the horizon of wrong clocks

**Found by** a review of [the fix for wrong clocks](../clocks-and-sources/minority-of-clocks-sets-time.md). A feature that was applied while most clocks were ahead by
over the retention ignored every event until the time reached theirs, in `FRESH` answers. A rebuild inherited the same start.

**Cause.** A feature's minimum event time is fixed at its `apply`, from the stream's horizon or the cluster time.

**Fix.** With correct clocks, that time is never within the retention. If two scans of the metadata leader find it there, by more than a thirtieth of the
retention and 1 s, the feature gets the time of an `apply` at that moment. Its rows lack events, so its group gets a new id in the same catalog change. No base
has that id, so every replica builds the group from history.

| option | why not |
| --- | --- |
| Lower the time in place. | Existing rows would lack the events that a rebuilt replica has. The time is also part of the row layout. |
| A regrouping in the background. | The old group would serve wrong answers until it ends. |
| Refuse the `apply`. | The cluster cannot tell that most clocks are wrong. |

**Cost.** Reads of the view are refused during the build, and, since [a later fix](../clocks-and-sources/corrected-clocks-leave-wrong-times.md), in the 4 s before it.
If most clocks are *behind* by more than that margin plus a feature's age, it is rebuilt needlessly. Events that the wrong horizon deleted do not return.

**Tests.** `RetentionHorizonsTest` and `PrematureFeatureTest`.
