# A rekey's copy follows a later live event

**Found by** an independent tester (a model). **Fixed.**

Producers write an added key from the `apply` on, and the [copies](rekeying.md) of earlier events arrive later. Counts and sums do not depend on that order, with one exception.

| under the added key | cause |
| --- | --- |
| `last` has an earlier event whose clock was fast. | The copy lacks the order cap of its original. |
| `last` has the earlier of two events with equal times. | Ties follow offsets. |
| A resend with other values counts instead of its event. | It is the key's first stored copy. |

| option | verdict |
| --- | --- |
| A write carries each copy's order cap. | Not built. It fixes the first row, but each cap needs its own log entry. |
| A kind of record that loses ties to live events. | Not built. Rows would have to store that rank. |
| Producers write the key only after the copies have caught up, and the stream's writes wait for the last ones, as in a split. | Not built, and the next step. It fixes all three, for a short stall. |

`RekeyTest` has the expected failures.
