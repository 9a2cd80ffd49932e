# A resent row that was already present counted as added

**Found by** a review of [the design](../../input-rules.md), and reproduced in the simulator. A row is imported, and again 300 ms later while
its leader is cut off. The resend was a `DUPLICATE`, but had an `addedKeyCount` of 1. Only that count and the import's summary were wrong.

**Cause.** The client recognizes its own earlier attempt by the copy's age, and `RecentIds` keeps whole seconds.

**Fix.** All attempts of a backfill batch carry one id, as an optional field. From feature level 2, the log entry stores it, and so does each replica's id table. A
backfill slot has it in place of the event time, which the slot's hash already covers, so the table does not grow. If both ids are known, the leader reports an age
of 0 for the batch's own copy, and an unknown age for another's.

Milliseconds in the slot were rejected: the ages come from two leaders' clocks, so a few milliseconds of error would count a batch's own rows as already present.

**Cost.** Up to 5 bytes in a backfill's log entry. Two rows with one id and different times are now told apart by 75 hash bits, as two ids are.

**Live writes** share entries, so an entry has 13 bits of each record's batch id, and so does its slot. A copy with another tag is already present. Between equal tags the
age decides, so 1 in 8,190 of the former errors remains. A slot makes room by storing the event time relative to the source time. An event that is over 220 s late
does not fit, so its shard allocates 2 more bytes for each slot. The log grows by 2 bytes for each live record.

2 more bytes in every slot were tried first. The sustainable write rate fell by 9%, and three overload tests failed.

**Dissolved batches.** A review suspected the opposite error, and a test confirmed it. If an unanswered attempt had committed and the next leader refused the batch as overloaded,
its records went into a new batch with a new id, and counted as already present. Such records now keep the first id and its time, and a batch has records of one such id at most.

**Limits.** The age still decides at feature level 1, and for a copy that only history has, or whose id was loaded from it after a restart. A loaded id had an age in whole seconds, so a copy from up to 1 s before the write counted as its own. It now has the milliseconds that a history lookup has.

**Open.** Another writer's copy still counts as added if it is no older than the write, give or take the error between two leaders' clocks, and has lost its batch id. The write's own copy would have the same bytes in history, so no rule on them is right.
Only a batch id for each record in segments would tell them apart.

**Failed attempt.** A sealed segment's summary page got each live record's tag, which only the load of recent ids read. The expected failure then passed, but the same test failed for an imported row and its late live copy, which a history lookup finds.
Those need ids that survive merges, since backfilled segments merge at once, so every segment would need them for good. The tags enlarged a segment of 100,000 narrow events with one batch each from 916 to 1,097 KB.
The attempt was dropped: it changes every segment, and leaves the count wrong.

**Tests.** `ResentBackfillTest`, whose `sealedCopyOfAConcurrentWriteIsAlreadyPresentAfterARestart` is expected to fail; `DuplicateResultTest`; `scripts/mutate resends`.
