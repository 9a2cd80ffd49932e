# A stalled backfill lookup filled the id table

**Found by** an independent tester (a model), from the code, and reproduced in the simulator. One backfill row waited for its history lookup while replay
work was stopped. The leader's table of recent ids then filled under ordinary live writes.

**Cause.** A lookup keeps every id that its snapshot of history lacks. A backfill's lookup runs only on slack, and it had no timeout, even after its client gave up.

**Fix.** Once ids take the memory at which backfill stops, the leader fails each backfill lookup that is over 1 s old with `THROTTLED`. Nothing of its write
is appended, and the client resends it. A plain timeout would starve an import whose lookups are only slow.

**Cost.** That batch's lookup is repeated.

**Test.** `RecentIdMemoryTest#stalledBackfillLookupDoesNotFillTheIdTable`.
