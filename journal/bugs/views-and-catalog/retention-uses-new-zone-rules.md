# Retention deleted values that other time zone rules need

**Found by** a review, and reproduced in tests.

**Cause.** Retention keeps the newest value of each row of a windowless `last`, and a `group_by` can depend on the [zone rules](jdk-zone-rules-split-replicas.md). Replicas delete at different times, so a group that was built later could lack a value on some of them.

| case | fix |
| --- | --- |
| Retention used the newest rules while the serving group had the former ones. | Until the replacement ends, it keeps the rows of both. |
| New rules moved a deleted event into a row of its own. | A copy of the rules records each affected stream's horizon. A `group_by` applies the previous copy to earlier events, so no deleted event changes its row. |
| An event within the retention had superseded an expired one, and new rules moved it to another row. | If a `group_by` uses a zone, only an expired event supersedes another. |

**Rejected.** Starting the replacement at the horizon would discard all expired values at each update of the JDK.
Joining the two databases at the horizon needs no format change, but misses a `date_part` of a field with a later time.

**Cost.** `TimeZoneRules.horizons` is new, at feature level 4. While a stream has such a view, the metadata keeps each earlier copy, of 35 KB, and its `group_by` is compiled once for each.
A correction of the rules does not regroup the events before the horizon, even those that a longer retention admits later. A segment keeps up to one more expired record for each such row.
The purged segments of such a stream are rewritten at the start and at the end of a replacement.

**Tests.** `GroupRetentionTest`; `scripts/mutate evaluation-rules`.
