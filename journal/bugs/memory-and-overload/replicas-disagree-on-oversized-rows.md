# Replicas can disagree on whether a row is oversized

**Found by** a review. It was reproduced in the simulator.

**How it showed.** A node was down while a row exceeded its limit, and folded the events after they had expired. It answered the key, which the
other replicas refused.

**Cause.** The limit protects each node's own heap, so it depends on that heap, and on when the node decodes the row.

**Fix.** None is needed. A replica that drops a section marks the row in the same step, so one that answers has all events. A client reports
`ROW_TOO_LARGE` only after it has asked every replica. Agreement could only turn complete answers into refusals.

**Test.** `OversizedGroupTest#replicaThatNeverHadTheOversizedRowAnswersForTheOthers`.
