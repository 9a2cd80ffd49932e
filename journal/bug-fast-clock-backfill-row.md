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

The proof does not cover such a row. A live event with a time after the import is certainly newer, yet `last` has the row until the row's time, for up to an hour. **This is open**, and
`rowDatedAfterItsImportHidesNoLaterLiveEvent` is expected to fail. None of these was built:

| design | why not |
| --- | --- |
| Cap the row like a live event. | It would replace a newer live value from the same fast producer, which is [an earlier bug](bug-fast-clock-misorders-events.md). |
| Order the row at its import. | Such rows would follow their order in the file, and no longer their times. |
| Refuse the row, or hold it until its time. | The first loses its counts. The second gives execution 1 above. |
| Keep the row's import time, and compare live events with that. | It is right, but needs a third section for each ordered feature, another kind of retained record, and a replay of every such group. |
