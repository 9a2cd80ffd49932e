# The resend of a duplicate counted twice (open for duplicate rows, conflicts and ninth retries)

**Found by** an independent tester (a model). A live event was retried with a new time and acknowledged as `DUPLICATE`. That copy was then imported, or resent after
130 s, and a sum of 100 became 200. So did a live retry with a new time, if the first live copy had duplicated a backfill row. c74e9a4 has the same fault.

**Cause.** Matches with unequal times are not transitive, and a duplicate left no record of its own time.

**Fix.** From feature level 2, a live duplicate with equal fields is stored as an *alias*, unless a live copy has its event time. An alias is a
[correction](bug-truncated-row-hides-live-time.md) that no function folds, and that retention never keeps for a `last`. To the recent ids and to history
lookups it is a live record. The acknowledgment waits for its commit, so it is as durable as an event.

**Cost.** One more stored record and id for each such duplicate, and the source time column in replays of its segment; neither was measured. At first, aliases
were unbounded and each restarted the 2 minutes, which was [a regression](bug-repeated-live-id-stalls-nodes.md).

**Not fixed.**

| duplicate | why it gets no alias |
| --- | --- |
| A whole-second row of a live event. It counts again if it is sent live, with the row's time, over 2 minutes later. | Every export that overlaps live events would store them twice. |
| The ninth and later retries with new times within 2 minutes. One counts again if it is imported, or resent later. | A repeated id must not lengthen its probe sequence without bound. |
| A conflict. It counts again if it has a new time, and is imported or resent after 2 minutes. | Its resends would find equal fields, and no longer report the conflict. |

**Tests.** `TimeCorrectionTest#resendOfADuplicateCountsOnce`; `scripts/mutate aliases`. The simulator's resends with new times now store aliases under every
fault. `lateLiveResendOfADuplicateRowCountsOnce` is an expected failure.
