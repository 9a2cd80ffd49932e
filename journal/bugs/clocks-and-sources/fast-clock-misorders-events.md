# A wrong clock misordered `last`

An independent tester (a model) found three cases. All come from a live event's order time, `min(event_time, source_time + 100 ms)`.

| case | how it showed | cause |
| --- | --- | --- |
| Backfill | With a producer 1 s fast, an older imported row replaced the newer live value of 100 of 100 keys. | The live event was capped, and the row was not. |
| Leader | With the leader's clock 1 h slow and 150 ms on each link, correct events were ordered by arrival. | Its cluster time lagged by the links' delay, so it capped them. |
| 100 ms | An event dated 60 s ahead hid the correct events of the next 100 ms. | The cap was 100 ms after its acceptance. |

## Fixes

None changes a log entry, a segment or a row.

**Backfill.** A row keeps its capped values apart from the others, with their event times, and an answer merges the two lists. In that
merge, a backfill row now also needs a higher event time than each capped value that it would pass. That corrects existing rows
with no replay. Retention keeps the newest record of both kinds, since either can now win. The previous release merges the old
way, so the rule starts at feature level 2.

**Leader.** An event time is plausible if it is under 100 ms ahead of the *upper* limit on cluster time. The leader raises the source time until
the cap is above every plausible time in the entry. This needs no level.

**100 ms.** From level 2, the leader otherwise stores a source time 100 ms in the past. The cap is then a hybrid logical clock: the
later of the present and all plausible event times so far. An acknowledgment reports the stored time only if it caps one of the
write's events, so the formula holds for callers, and producers with correct clocks see no change.

| option | why not |
| --- | --- |
| Cap backfill rows too. | A row's source time is that of the import, which says nothing about its producer's clock. |
| Order a capped event at its source time, in the answer. | Of one producer's events 95 and 200 ms ahead, the first would win. |
| Delay the acknowledgment of a future-dated event by 100 ms. | A sequential producer with a fast clock would write 10 batches a second. |
| Store an order time for each record. | It changes three formats, and corrects no existing row. |

## What cannot be fixed

Event A has time `t + 30` and arrives at `t`. Event B has time `t + 10` and arrives at `t + 10`. Either A's clock is 30 ms fast and B is
newer, or both clocks are 30 ms fast, and B is older and was delayed. The cluster receives the same bytes at the same instants, so one
execution gets the wrong order. Within 100 ms it follows the event times, and beyond that the arrival. For the same reason,
a backfill row from a fast clock beats a later live event from a correct one: the row's event time is all that is known of it.

One cap for a whole partition let [another key's clock](other-keys-clock-hides-events.md) raise it, so each key now has its own.

## Cost

The leader passes over a live write's records once more; this was not measured. Retention keeps at most one more record for each key,
field and segment. A row that is truly newer loses to a live event that was dated beyond it.

`EventOrderTest` and `EventSelectionTest` show the cases, and `scripts/mutate order` removes each rule.
