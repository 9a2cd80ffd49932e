# The resend of a duplicate counted twice

**Found by** an independent tester (a model). A live event was retried with a new time and acknowledged as `DUPLICATE`. That copy was then imported, or resent after
130 s, and a sum of 100 became 200. So did a live retry with a new time, if the first live copy had duplicated a backfill row. c74e9a4 has the same fault.

**Cause.** Matches with unequal times are not transitive, and a duplicate left no record of its own time.

**Fix.** From feature level 2, a live duplicate with equal fields is stored as an *alias*, unless a live copy has its event time. An alias is a
[correction](../disks-and-recovery/truncated-row-hides-live-time.md) that no function folds, and that retention never keeps for a `last`. To the recent ids and to history
lookups it is a live record. The acknowledgment waits for its commit, so it is as durable as an event.

**Cost.** One more stored record and id for each such duplicate, and the source time column in replays of its segment; neither was measured. At first, aliases
were unbounded and each restarted the 2 minutes, which was [a regression](../memory-and-overload/repeated-live-id-stalls-nodes.md).

That left three kinds of duplicate without a record:

| duplicate | fix | cost |
| --- | --- | --- |
| A whole-second row of a live event, later sent live with the row's time. | A live record on a whole second matches live records of that second, as a row does. An alias would have stored every overlapping export twice. | Two live events with one key and id in one second count once if the later one is on the whole second, even over 2 minutes apart. |
| The ninth and later retries with new times. | Every one has an alias. Its hash covers a 20 ms bucket of event times, which bounds the probe sequence. History lookups compare only the records of a probe's second. | Each takes the disk and id memory of an event. A whole second takes up to 50 probes. |
| A conflict with a new time. | Its alias has its own kind, whose fields hash is inverted, so resends still report the conflict. It prevents no correction, and [starts a window](conflict-starts-no-resend-window.md) only if none is open. | The same. After the window, a copy with that time is a conflict even with the counted copy's fields. |

Refusing the ninth retry was rejected: a write has no refusal for one record, so the client would bisect each batch while the partition's other keys wait.

**What is not a resend.** The 2 minutes run from the first live copy. If a late exact resend restarted them, a producer with a constant id could have its events
dropped without end, so `retryDoesNotExtendTheResendWindow` requires the opposite. Two backfill rows with different times are two events, and both are `ACCEPTED`,
even if one time is the other's second. Matching them would drop rows of files that repeat an id, which c74e9a4 imports. Below feature level 2 no alias can be stored,
since c74e9a4 must be able to read the log.

**Tests.** `TimeCorrectionTest#resendOfADuplicateCountsOnce`; `scripts/mutate aliases`. The simulator's resends with new times now store aliases under every
fault. `lateLiveResendOfADuplicateRowCountsOnce`, `everyRetryOfARepeatedIdStaysADuplicate` and `conflictWithAnotherTimeStaysAConflict` show the three later cases.
