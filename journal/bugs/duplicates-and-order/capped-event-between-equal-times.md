# A future-dated event was ordered after a later event of equal time

**Found by** an independent tester (a model). One batch had A at now + 90 ms, F at now + 60 s, and B at now + 90 ms. `last_n` was F, B, A.
By the manual, F has A's order time, and the offsets then give B, F, A.

**Cause.** A row keeps capped values apart from the others, and has no offsets. Its merge puts a capped value before all others of its time, so the leader ordered F 1 ms after A.
That also passed a later event with A's exact millisecond.

**Fix.** From feature level 4, the leader gives F the time of A. When a row folds F, `OrderTies` first moves the live values of that time to the capped ones, which are in log order.
B arrives later, and stays with the others. So the merge is unchanged, and rows need no new version.

| case | rule |
| --- | --- |
| `first` | Only a bucket's first value can matter, so that one is copied. |
| Backfill rows have displaced A. | A null takes its position, which decides the order of those rows and earlier capped values. |
| A replay combines the values of a `last`. | It forgets A at F, which is newer and stays in the window as long. |
| A rekey's copies from two first keys tie, in rows that 0.3.0 folded. | Such copies have a cap of exactly 100 ms after their source time, and keep their order. From level 4, a capped copy has 99 ms. |

| attempt | result |
| --- | --- |
| Omit the 1 ms. | Built: B, A, F. |
| Also let capped values win ties. | Built: F, B, A, as before. |
| Store A as capped at its own time. | Not built. Every event at or after its append time would take the slow path of folds. |
| Give B the cap of F. | Not built. B can arrive at any later time, at another leader. |
| A tie index in each capped value. | Not built. It needs a new row version, and changes whenever an earlier value is displaced. |

**Cost.** A flag in updates, and a log entry that has both a lag and a cap. Each future-dated event searches its ordered features once; this was not measured. Events from before `finalize-upgrade` keep their order.

**Tests.** `EventOrderTest#futureDatedEventKeepsItsOffsetOrderBetweenEqualTimes`, `OrderTiesTest` and `OrderTimeTest`; `scripts/mutate order`.
`eachKeyOfAWriteHasItsOwnCap`, `OrderTimeTest` and `bench/audit/check.py` had the 1 ms in their expected order. They now have the manual's, and `OrderTimeTest` keeps it for level 3.
