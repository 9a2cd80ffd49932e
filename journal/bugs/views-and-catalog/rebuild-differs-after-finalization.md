# A rebuild differed from its stored version after finalization

**Found by** an independent tester (a model), as a regression of [the fix for fast clocks](../clocks-and-sources/fast-clock-misorders-events.md). A future-dated live event and an
older backfill row expired under c74e9a4. After `finalize-upgrade`, the stored version's windowless `last` had the live value, and its rebuild had the row's, on 100 of 100 keys.

**Cause.** The revised order applied to existing events. The base still held the capped value, but c74e9a4's retention had kept only the row.

**Fix.** The metadata stores the time at which the feature level reached 2, and the revised order applies only to capped events from then on. All nodes run
the new code by then, so every replica keeps what that order needs. Finalizing changes no stored answer.

**Cost.** This undoes the correction of existing rows: an event from before finalization can still lose to an older backfill row, as in c74e9a4. Its record may
be gone, so no order that prefers it gives equal answers on all replicas. `finalize-upgrade` is refused while the metadata leader has no cluster time.

**Why stored rows cannot be corrected.** Take a future-dated event C, a row B dated before it, and a correct event U between C's acceptance and B's time. c74e9a4 stores the
same row for C, B and for C, U, B, and after retention the same history. `last` must be C in the first case, and must not be in the second. No function of that state gives both.
The same holds for a row that is imported after finalization, and dated between B and C: it must lose in the first case and win in the second, and it adds nothing about U.
The proof does not cover a key that had no row such as B before finalization. That case needs the first design below.

Two designs would cover more:

| design | what it covers | why not |
| --- | --- | --- |
| Mark each row that is imported after finalization. | Only those rows. | The mark needs a place in segments and updates, and every marked row would take the slow path of folds. |
| Replay every ordered feature at finalization, and then revise the order back to the retention. | Events that had not expired. | Every upgrade would cost a full replay, and served values would change with no new event. |

**A failed attempt.** The first design was prototyped. Every row of level 2 got an update extension, `RecentValues` stored the mark, an unmarked row counted as a
live event in the merge, and a marked row had the revised order against every capped value. The expected failure then passed, but the prototype was discarded:

- For that history, `last_n` was [C, B] while `first` was C, which restores [an earlier bug](last-differs-from-last-n.md). A bucket of `first` stores only a rank, with no mark.
- 13 of the 32 cases of `EventSelectionTest` failed. Its events lack the new mark, so these were not traced further.

This does not prove that no fix exists. One also needs the mark in `Selection` and `LastCombiner`. Retention must keep each key's newest unmarked row, or a rebuild would
differ again. Every later import would then take the slow path of folds, for events of the 5 minutes after each future-dated event from before the upgrade.

**Tests.** `EventOrderTest`, which has the cost as an expected failure. Its test of finalization had required the stored answer to change. It now requires that
answer to stay, and later events to have the revised order.
