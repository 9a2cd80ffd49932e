# An idle log kept its backfill ids for two minutes

**Found by** the simulator.

**How it showed.** A burst of backfill filled the memory for recent ids, and the import then made no progress.

**Cause.** The table rounds source times up to a second, so the ids of the last sealed second looked unsealed. Only a later write or the end
of the 125 s resend window released them, and the full table admitted no later write.

**Fix.** While all of a log's records are sealed, its eviction limit is one second beyond the last. A new record can fall into that second,
so an append lowers the limit, also in the pending lookups, which do not cover the record.

A table just below its limit was still swept at the slow rate, although the next write did not fit. The test showed that once another change had
shifted its timing. The fast rate now applies whenever the latest backfill write would not fit.

**Cost.** None is known.

**Test.** `RecentIdMemoryTest`.
