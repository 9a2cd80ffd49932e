# Backfill rows with one event id stalled all nodes

**Found by** an independent tester (a model).

**How it showed.** 200,000 rows with one key, one `event_id` and different times took 117 s to import, and caused 144 elections. Live reads
were refused.

**Cause.** `RecentIds` hashed a record without its time, so all rows shared one probe sequence, and each insertion walked it.

**Fix.** A backfill record's hash covers its event time. A live record's does not, since a resend may have another time, but live records
with one id are duplicates within the resend window, so few share a hash. The same import took 10.5 s on three CPUs, with no election.

**Cost.** A backfill record takes two probes. A live record takes up to three if it is no newer than a backfill record that the table has held.

**Test.** `RepeatedBackfillIdTest`.
