# A restore marked the backup's own events as expired

**Found by** an independent tester (a model). No release had it.

**Symptom.** After a backup, a retention of 30d was shortened to 6d and then extended to 60d. The restored cluster exported none of the backup's 20-day-old events, a new view counted 0, and a resend counted twice.

**Cause.** The restore copied the later catalog's `RetentionGrowth`. Its expired records and its start describe the source's data and features at the time of the extension, not the backup's. That had three more effects:

- A start that was limited after a shorter retention expired the backup's events.
- A start was too early for a windowless `last` that the backup had and the source had dropped, so that feature ignored accepted events.
- A start that an `apply` with an equal retention had lowered was not adopted.

**Fix.** `RetentionChange.adoptRetention` takes only the length, the former lengths and a lower bound of the start from the later catalog. It computes the extension like an `apply` to the backup's catalog at the backup's time, so all nodes get one result.

**Cost.** The restored cluster's expired records differ from the source's. If it loses an object that has events from before the source's horizon, it [imports the source's successor](../files-and-training/import-refused-after-adopted-retention.md) only if that horizon was the backup's.

**Test.** `RestoredRetentionTest`.
