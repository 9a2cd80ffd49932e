# Times from fast clocks outlived their correction

**Found by** a review of [the fix for premature features](../views-and-catalog/feature-keeps-wrong-horizon.md), and reproduced in the simulator, with all clocks a day ahead and then corrected.

| how it showed | cause | fix |
| --- | --- | --- |
| A `FRESH` answer lacked an acknowledged event. | Replicas served a premature feature until the metadata leader replaced it. | A node applies the leader's test to each read, and refuses it. |
| `promote` without `--force` lost the values of a windowless `last`. | `firstHorizon` stayed a day ahead, so the stream counted as young. | A time far below `firstHorizon` does not count as young. |
| An older backfill row replaced a future-dated event, after `finalize-upgrade`. | `secondLevelTimeMillis` stayed a day ahead. | The metadata leader lowers it to the present. |

Lowering `firstHorizon` would be simpler. But it lets the horizon return at once after most clocks were *behind*, and without that, retention could stall for years.

**Cost.** Each read compares one time for each feature. If most clocks fall behind the time of the finalization, events from just before it get the revised order.

When the true time reached that of the wrong clocks, the stream still counted as young, for a fifteenth of its retention. A stream from feature level 4 now records that its horizon was lowered, and is then never young.

**Limits.** A stream from before that level has no such record. The order is corrected only while there is a metadata leader.

**Test.** `CorrectedClocksTest`. `scripts/mutate corrected-clocks` removes each rule.
