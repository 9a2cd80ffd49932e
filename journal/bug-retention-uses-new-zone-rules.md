# Retention deleted the values of a group with earlier time zone rules

**Found by** a review, and reproduced in a test.

**Cause.** Retention keeps the newest value of each row of a windowless `last`. It evaluated `group_by` with the newest [zone rules](bug-jdk-zone-rules-split-replicas.md) as soon as the catalog had them. The serving group still had the former ones, so a replica that rebuilt it could lack a row.

**Fix.** Until the replacement ends, `RetentionRules` keeps the rows of both rules.

**Cost.** The purged segments of such a stream are rewritten at the start and at the end of a replacement.

**What remains.** New rules can move an event that has already been deleted into a row of its own. The replacement then lacks that value, on the replicas that have deleted it. Any expired event can become the newest of a row under some later rules, so only deleting no expired event keeps them all.
Starting the replacement at the horizon would make replicas agree, but would discard all expired values at each update of the JDK. The case needs rules that change for a time before the retention.

**Tests.** `GroupRetentionTest#keepsTheValuesOfAGroupWithEarlierTimeZoneRules`. `#keepsTheValuesOfAGroupWithLaterTimeZoneRules` is expected to fail.

A review (a model) found that "What remains" does not exclude a fix. The replacement could keep the former rules for events before its retention horizon, so that no deleted event changes its row and replicas agree.
