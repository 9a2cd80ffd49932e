# An older backfill row from a fast clock replaces a live value

**Found by** a review, and reproduced by an independent tester (a model). A producer whose clock was 3 s fast dated a row `t + 3`. A live event followed at `t + 1`,
and the row was imported at `t + 4`. `last` then had the row's value.

**No fix exists** that keeps the event order.

| time | execution 1 | execution 2 |
| --- | --- | --- |
| `t` | The row's event happens, and is dated `t + 3`. | |
| `t + 1` | A live event is written. | The same. |
| `t + 3` | | The row's event happens, and is dated `t + 3`. |
| `t + 4` | The row is imported. | The same. |

The cluster receives the same bytes at the same instants, so it gives one answer. The live value is right in the first execution, and the row's in the second.
A live event's clock can be checked against its arrival, but a row arrives at any later time.

Letting every live event beat every row would pass the first. The second is plain use with correct clocks: a backfill after a producer's outage would then leave outdated values in `last`.

**Tests.** `EventOrderTest#olderRowFromAFastClockDoesNotReplaceALiveValue` is expected to fail, and `newerRowReplacesALiveValue` is the second execution.

Checked by a review (a model): the proof holds for the documented event order. Letting live events always win would keep "Live first" in both executions, and answer wrongly in the second.

## A row that is dated after its import

The proof does not cover such a row. A live event with a time after the import is certainly newer, yet `last` had the row until the row's time. **This is fixed.**

**Cause.** `backfill` and `Backfill.encode` reject a row that is dated after the import began. But `Backfill.write` also took events that the client had encoded as live ones, which may be 5 minutes ahead.

**Fix.** `Backfill.write` applies the same rule, so no interface imports such a row. It can be imported once its time has passed, which is execution 1 above. A client of 0.3.0 lacks the check.

**Test.** `FreshpipeClientTest.backfillRejectsALiveEncodingThatIsDatedAfterTheImportBegan`. It replaces an expected failure that called the client's internal `RoutingCore`, and required the row to be accepted, against the manual.
