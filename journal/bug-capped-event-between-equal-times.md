# A future-dated event is ordered after a later event of equal time

**Found by** an independent tester (a model). One batch had A at now + 90 ms, F at now + 60 s, and B at now + 90 ms. `last_n` was F, B, A.
By the manual, F has A's order time, and the offsets then give B, F, A. **This is open.**

**Cause.** A row keeps capped values apart from the others, and has no offsets. Its merge puts a capped value before all others of its time, so the leader orders F 1 ms after A.
That also passes a later event with A's exact millisecond.

| attempt | result |
| --- | --- |
| Omit the 1 ms. | Built: B, A, F. F then hides behind the earlier A, and `eventTimesKeepTheirOrderAcrossTheTolerance` fails. |
| Also let capped values win ties. | Built: F, B, A, as before. |
| Store A as capped at its own time. | Not built. The leader must know at A that F will follow, so every event at or after its append time would need a log entry of its own time. |
| Give B the cap of F. | Not built. B can arrive at any later time, at another leader. |

What is left is a tie index in each capped value: the number of equal times before it. That needs a new row version, and a replay that combines no events of such a key.

**Test.** `EventOrderTest#futureDatedEventKeepsItsOffsetOrderBetweenEqualTimes` is expected to fail.
