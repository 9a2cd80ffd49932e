# A cheap version stayed `REPLAYING`

Found by an independent tester (a model), as a regression of [the guard against costly records](costly-backfill-refuses-live-traffic.md#one-costly-record).
A new version with 500 prefix tests was not `READY` after 30 s of 100 events a second of 10 KB. c74e9a4 needs 6 s.

There were two causes:

| cause | fix | test |
| --- | --- | --- |
| Each use of a field counted as a scan of all of it. | A use whose cost a literal bounds does not count. A prefix that matches no longer scans the rest. | `WildcardPatternCostTest` |
| A costly event discarded an inactive group's rows, so a steady flow of them restarted its replay without end. | A replay worker projects the event, and the group keeps its rows. | `ProjectionWorkersTest` |

The worker needs permits, so such a version cannot delay live traffic. A promotion replaces its task with one that needs none. If the log passes the
task's entry, the task is cancelled, and the group catches up from history.

Rejected: the active groups' worker, which one quadratic match of an inactive version would block for seconds.

In one run on three shared cores, the tester's version was `READY` after 9.5 s. A version that really scans that much needs the slack for it.
`CostlyRecordTest` and `RecordCostMeterTest` used prefix tests as their costly expressions, and now use `'%x%'`.
