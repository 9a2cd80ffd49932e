# A longer retention still refused events within it

**Found by** independent testers (models). **Fixed** from feature level 4.

**Symptom.** After a stream's retention went from 7d to 90d, a backfill of 30-day-old events failed, and a topic skipped such records.

**Cause.** Every extension kept the former expiry time. Replicas delete expired events at different times, and nothing told those from later ones of the same age.

**Fix.** A young stream has no expired event, so an extension only resets its horizon. Any other stream also records `ExpiredRecords`: the former horizon, and the time of the `apply`.
A record that precedes the first by its event time and the second by its log append time stays expired.

| part | rule |
| --- | --- |
| Features | A feature copies the stream's `ExpiredRecords` when it is applied, and skips them. An earlier one needs no change: its window excludes them, or retention has kept its values. |
| Scans, duplicate lookups | They skip these records, so the resend of an expired event is stored again, and counts once. |
| Retention | It keeps a windowless `last`'s value among the records that this feature uses. |
| Leaders | They delay a write of an earlier event until they have the catalog, and their time has passed that of the `apply`. That takes up to 1 s. |
| Outdated replicas | The former catalog would delete the admitted events. A replica therefore deletes expired records only after a proof, and while no peer has named newer metadata. |

Deleting only the records that were appended before the horizon was set would need no proof. It was rejected: a segment's summary cannot show whether it has a later one, and a small
partition's only segment would never be purged.

**Refused by design.** `apply` prints the time and the reason.

- Events from before a windowless `last` that was added after events had expired. The feature ignores them, so accepting them would make its answer wrong.
- Events that an expired erasure covered. The cluster has deleted the key's hash, so it cannot tell the erased events from others. `expiredId` now rises only when an erasure expires.

**Cost.** Optional components of the metadata. A replay of the overlapping segments reads their log append times. A restarted replica purges nothing until it has a quorum.
Training rows whose windows start before the former horizon stay marked as incomplete, since the cluster cannot know whether all events were backfilled.

**A refuted lead.** A topic's reader does not skip a record by an outdated catalog. After each fetch, and before decoding, it confirms that its node and its client have every
command that has succeeded. `scripts/mutate topic-confirmed-catalog` shows that `TopicSimulationTest` needs that step.

**Tests.** `RetentionChangeTest`, `ExtendedRetentionTest` and `scripts/mutate retention-change`.
