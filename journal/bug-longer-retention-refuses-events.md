# A longer retention still refused events within it

**Found by** independent testers (models).

**Symptom.** After a new stream's retention went from 7d to 90d, a backfill of 30-day-old events failed, and a topic skipped such records.

**Cause.** Every extension kept the former expiry time, because replicas delete expired events at different times. That is needless where none has expired.

**Fix, for young streams.** A stream records the earliest time that it can have accepted. Until the horizon passes that, a thirtieth of the retention after its creation,
replicas delete nothing and new features get no earliest event time. An extension then resets the horizon. An outdated replica cannot delete the admitted events, since each earlier catalog deletes nothing.
No event has expired, so none is revived or counted twice, and no erasure of its events has left the catalog.

**Still open.** An older stream, or one from before feature level 4, keeps the former limit, which `apply` now prints. Lowering its horizon would show expired records that only some replicas have, and the
stripped records of a windowless `last`. It would also admit resends of erased events whose erasure has left the catalog. A fix needs a limit on log append time in every reader of history, and erasures that outlive the horizon.

**Cost.** One more component of the metadata.

**Tests.** `RetentionChangeTest.longerRetentionOfAYoungStreamAcceptsEarlierEvents` and `RetentionRulesTest`; `longerRetentionOfAnOlderStreamAcceptsEarlierEvents` is expected to fail.
