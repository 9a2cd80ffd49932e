# Another key's fast clock let a future-dated event hide later ones

**Found by** an independent tester (a model), from the code, and reproduced in the simulator. One key's producer was 90 ms fast. Another key's event, dated 60 s
ahead, then hid that key's correct events of the next 90 ms in `last`.

**Cause.** A partition had [one order cap](fast-clock-misorders-events.md), above every plausible event time so far.

**Fix.** From feature level 2, the leader remembers which keys have event times ahead of the present (`OrderCaps`). A future-dated record's cap is the later of
the present and its own key's times. The log entry stores how far its records' source time is below its own, and the acknowledgment has that time for each such record.

| risk | why it is safe |
| --- | --- |
| Watermarks, sealing and eviction need source times that never decrease. | They use the entry's, which is unchanged. |
| Capped values must arrive in their order. | A key's cap is a maximum of terms that never decrease. A correction raises it too. |
| A new leader does not know the keys. | It starts from the last entry's cap, which is above all of them. So the old order lasts for up to 100 ms after that entry. |

Delaying the acknowledgment until the partition's cap has passed would have helped only producers that await each write.

**Cost.** Not measured: a map entry for each key with a fast producer, and a log entry for each change of the cap. A Java client of c74e9a4 skips the new
field, so it can report a `sourceTime` that is up to 100 ms too high for such an event.

**Tests.** `EventOrderTest` and `OrderCapsTest`; `scripts/mutate order`.
