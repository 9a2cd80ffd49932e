# A backfill with a costly view got live traffic refused

**Found by** an independent tester (a model).

**How it showed.** With an active view of 200 `ILIKE` conditions, an import of 400,000 rows blocked all event loops for seconds. Reads
and writes of another view were refused.

**Cause.** A permit charged 2 µs a record, whatever the views were. A batch was limited only in bytes, and a replica cannot interrupt
an entry. The permits also cancelled any debt above 20 ms.

**Fix.** Before it appends a backfill batch, the leader projects it through the active groups, folds the updates into a scratch row, and
reads its thread's CPU clock after each KiB (`RecordCostMeter`). Above 10 ms it answers `OVERLOADED`, on which released clients halve
the batch too. Otherwise it charges the measured time for each replica, and once for the measuring. No debt of time is cancelled.

**Rejected.** A moving mean of earlier batches knows nothing of the first batch of each partition, or of a file whose values grow. Measuring
on a worker would be wasted whenever the write then times out without a permit.

**Cost.** The leader evaluates each backfill record twice. One record still cannot be interrupted, as with a live one. With three nodes
on three CPUs, the costly view imported about 250 rows a second when idle, and 55 beside live traffic. With a cheap view, 600,000 rows took
7.9, 9.7 and 8.0 s, against 9.1, 9.5 and 9.9 s before, in alternating runs. `kestrel.yaml` was not measured.

**Test.** `BackfillCostTest`. The simulator's slow-CPU fault also makes batches split.

## One costly record

An independent tester (a model) imported rows of 250 KB into the same view. Up to 14 reads in 30 s were refused, and writes took up to
4.2 s. One record cannot be interrupted, and was admitted whatever it cost.

The processor now defers the groups beyond the first 4 MiB that active expressions may read of a record. If one group exceeds that alone, a worker
projects the rest of the entry. The leader also measures such a batch on a worker. Refusing the row would have lowered a limit. Rebuilding the group
in the background, as for an inactive one, would have refused its reads meanwhile.

In one run, the script then had no refused read, and writes within 0.4 s. The costly group lags by the record's own time.
`CostlyRecordTest` shows it, with and without index nodes. It replaces an expected failure that required the row to stay out of the log.

Another tester (a model) broke the first version of this fix. It charged an estimate of 10 ns a byte, so cheap prefix tests imported 200 times slower,
and one row blocked imports for minutes. It counted a field once for each expression, and each group alone, so `OR` or several views bypassed it.
It also counted the failed events of a discarded batch twice.
