# Order times, failed evaluations and version rules

## Problems

- `sum(CAST(amount AS DOUBLE))` over `"5.00"` and `"9,000.00"` was 5.0, with no sign of the second event.
- A `status` from a clock 4 minutes fast hid every later one for 4 minutes.
- A windowless `last(event_time)` became null at retention, since `event_time` was not a plain field to the compiler.
- A dropped version number could get another definition, and `promote` could remove a feature that scorers read.

The first two need more state in a row. A new row format would refold 35 days on every node, so old rows had to load.

## Encoding

An update's rank has an unused bit, which now announces an `UpdateExtension`. A row omits its trailing empty sections, so
the new sections come last. An ordinary event and an ordinary row therefore keep their exact bytes. The cost is that a row
from 0.1.0 knows of no failure before the upgrade.

Failures need no count in each bucket. A window has no upper edge, so the highest failed event time of each input decides
whether any failure is in it. The indexes of incomplete features follow an answer's last value, where released clients stop
reading.

## Order by `min(event_time, source_time + 100 ms)`

| option | result |
| --- | --- |
| Use the order time as the rank. | Simplest, but a future-dated value would leave `last` minutes before it leaves `count`. |
| Keep both times in `RecentValues` and in the buckets of `first`. | Changes both encodings. It also loses ties: two capped events of one batch have equal order times but different buckets, and a bucket does not know the log order. |
| A separate section, `CappedValues`, in log order. | Chosen. Source times never decrease, so it needs no sorting. |

The first guess was that the newest `n` capped values suffice. They do not: an older value from a faster clock stays in the
window longer. A value is removed only when `n` preferred ones stay at least as long. An event exactly at the cap counts as
capped, or its tie with a later capped event of the same batch could not be ordered. `EventSelectionTest` compares 3,200
answers with a sort of the log, with times on a 10 ms grid so that ties are common.

## Minimum event times

The first design took the metadata leader's time at `apply`, and would have needed a proof about clocks. The retention
horizon is in the catalog, so a new feature just copies it.

The first `promote` check refused any windowless `last` whose minimum had risen. On a cluster one minute old, adding
`nulls: keep` then needed `--force`, for values "before 2016". A stream now records its first horizon, before which it cannot
have accepted an event.

The catalog does not know what a stream holds. So `promote` asks for `--force` whenever a feature moves to another stream,
even one that is fully backfilled. It does not notice a feature that moves to a newer field of the same stream.
