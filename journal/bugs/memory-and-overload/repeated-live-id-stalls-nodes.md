# A repeated live id stalled the nodes, and its events were dropped indefinitely

**Found by** an independent tester (a model). One producer sent requests of 10,000 events with one key, one `event_id`, equal fields and distinct times. Each request
timed out, and 926 of 1,752 reads of other keys were refused. It is a regression of the [aliases](../duplicates-and-order/resent-duplicate-counts-twice.md), which c74e9a4 lacks.

**Cause.** Each duplicate became an alias with a live slot in `RecentIds`. An id's live slots share one probe sequence, so the event loop's work was quadratic. Each
alias also started a new resend window, so such a producer had one event counted in all, instead of one every 125 s.

**Fix.** An alias that arrives in a live copy's resend window is marked as a *retry alias*, in the log entry, the segment and the slot. It matches only its own event
time, and an id gets at most 8 in 125 s. Any other alias is the first live copy of a backfill row, and starts a window as an event does. Such a record is added only
while no window is open, so an id adds at most 9 records in 125 s. That also bounds followers, the load after a restart, and history lookups. Every replica reads the
mark from the record, so a restart or a new leader does not change a window.

**Rejected.** Undoing the aliases would bring back a double count after a single retry. Hashing an alias's time would need no limit, but a whole-second row could no
longer find it, and history lookups would still compare every probe with every alias of the id.

**Cost.** The ninth and later retries with new times left no record, and could count again. [Buckets of event times](../duplicates-and-order/resent-duplicate-counts-twice.md) have since
replaced the limit of 8. A slot's source time has 23 bits instead of 24. The encoding of corrections in segments, which is
unreleased, changed.

**Tests.** `RepeatedBackfillIdTest#retryAliasesAreSpreadOverAllShardsAndFoundByTheirSecond` and `TimeCorrectionTest#retryDoesNotExtendTheResendWindow`; `scripts/mutate aliases`.
